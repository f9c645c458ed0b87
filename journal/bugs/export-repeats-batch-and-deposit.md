# After an export, a batch or a former issuer's deposit pays again

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/exported_chain_repays_old_batch and
exported_chain_mints_deposit_again.

**How it shows.** Without the old journal, both exited with 0.

**Cause.** Nothing told a client that its chain had a predecessor, so an empty history looked complete.

**Fix.** The ceremony appends a suffix to `network_name`, and payers treat that chain's start as a gap. The chain ID covers the name,
whereas a status field would be a claim, and a new genesis field would break released clients.

**Cost.** Without a former journal, each batch without a deadline needs `--accept-history-gap`, also for a new account. Chains that 0.4.0
has assembled lack the suffix.

**Test.** `name_that_the_chain_before_an_export_has_executed_does_not_execute_again`, and `payer_history::exported_deposits`.
