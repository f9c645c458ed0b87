# A former issuer's deposit can be repeated after an export

**Since protocol version 4.** It is a stated limit. `deposit --former-journal` compares with the former issuer's journal: `deposit_in_the_journal_of_a_former_issuer_is_refused_after_an_export`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the payer, by reading. The test confirms it.

**How it shows.** An issuer makes a deposit and hands the asset over. A new chain starts from the exported state. The new issuer, against
the manual, runs the same deposit, and it is minted and paid again.

**Cause.** The safeguard reads the depositor's receipts, and an export keeps none.

**Why no client can fix it.** Take two old chains that differ only in the reference of that deposit, `W1` or `W0`. A ceremony keeps only
balances, assets and controls, so both give the same genesis document and the same new chain. The new issuer's deposit `W1` must be refused on
one and executed on the other, and no input of its client differs. An exact fix needs the references in the exported state and in the new
chain's proofs, which is a new format and a new protocol version.

A client could only ask for a confirmation, and cannot even tell where. The new issuer has a genesis document that names it, a depositor without receipts, and no journal. So has the
first issuer of any chain at its first deposit: the document has only a hash of the allocations, and does not say that they were exported.

**The attempt.** A former issuer's deposit leaves a supply at genesis, unless all of it was redeemed. So we treated every asset with such a supply
as one with pruned receipts, which needs `--accept-history-gap` once per journal. That refused the repeated deposit. It also failed both other
deposit tests of that suite: the first deposit on an ordinary new chain was refused, and so was a new deposit of an issuer that had never changed.
Each issuer of a genesis asset would have had to confirm, and the deposit is still repeated after that confirmation. We did not keep it.

| also considered | why not |
|---|---|
| Ask for a confirmation if the sender has a journal of another chain | It stops the issuers whose journals already cover their deposits, and misses a new one, which has none. |
| Ask at every issuer's first deposit | It breaks the documented first use on every chain. |

**Test.** `known_issue_deposit_of_a_former_issuer_is_repeated_after_an_export`.
