# A payer with a slow clock signed expired transactions

**Found by.** A model tester of the payer, as a lead from reading the code.

**How it showed.** With a clock behind by more than the validity, rows ended as `unknown`, with a false warning of pruned
receipts.

**Cause.** The expiry came from the local clock alone, and an attempt that had expired before the audit was never resolved.

**Fix.** The audited block's time corrects a slow clock, and new attempts are resolved against the audit at once.

**Test.** `file_is_paid_with_a_clock_that_is_behind_by_more_than_the_validity`.
