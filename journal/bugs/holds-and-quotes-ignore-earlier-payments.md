# Holds and quotes repeat a name of an earlier release or chain

**Found by.** Model testers who wrote none of the product: `repro/open/` transactions/exchange_repeats_order_of_earlier_release and
runbook/exported_chain_repeats_named_hold_and_exchange.

**How it shows.** An agent captured 5,000 USD twice with one secret.

**Cause.** They read only this chain's keyed receipts, and did not store their own.

**Fix.** They load the batch's state as `transfer` does, search the former journals, and store their receipts.

**Cost.** With `--deadline`, a new journal reads the receipts before the account's first key.

**Test.** `name_that_release_0_3_has_paid_does_not_execute_again`,
`name_that_the_chain_before_an_export_has_executed_does_not_execute_again`.
