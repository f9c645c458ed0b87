# A used key without receipts defeats `--timeout-s`

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/pruned_key_receipt_ignores_timeout.

**How it shows.** A timeout of 5 s took 64 s.

**Cause.** Each look-up restarted the settlement and its timer.

**Fix.** The wait has its own start time.

**Cost.** None.

**Test.** `run_whose_key_has_pruned_receipts_ends_at_its_timeout`.
