# A former issuer's deposit can be repeated after an export (open)

**Found by.** A model tester of the payer, by reading. The test confirms it.

**How it shows.** An issuer makes a deposit and hands the asset over. A new chain starts from the exported state. The new issuer, against
the manual, runs the same deposit, and it is minted and paid again.

**Cause.** The safeguard reads the depositor's receipts, and an export keeps none.

**Why no client can fix it.** The new issuer has a genesis document that names it, a depositor without receipts, and no journal. So has the
first issuer of any chain at its first deposit: the document has only a hash of the allocations, and does not say that they were exported.

| also considered | why not |
|---|---|
| Ask for a confirmation if the sender has a journal of another chain | It stops the issuers whose journals already cover their deposits, and misses a new one, which has none. |
| Ask at every issuer's first deposit | It breaks the documented first use on every chain. |

**Test.** `known_issue_deposit_of_a_former_issuer_is_repeated_after_an_export`.
