# Another staking action or setting is reported as done

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/other_staking_action_is_reported_done, and a later tester's
unlist_gateway_is_reported_done.

**How it shows.** With one `--batch` and `--deadline` and no journal, `unbond` reported the receipt of `bond`.

**Cause.** These receipts omit their action. A default deadline carries a checksum of it; with a caller's deadline, any action matched.

**Fix.** Only the journal that sent the action identifies it, and not if its own transaction was refused. Otherwise the result is `unknown`.
A second keyed instruction could carry the checksum, but some of these legs must be alone in their transaction.

**Cost.** A correct retry without the journal is `unknown` too.

**Test.** `staking_receipt_with_a_deadline_is_not_taken_for_another_action`.
