# `batch cancel` counts no row of release 0.3.0

**Found by.** Model testers who wrote none of the product: `repro/open/` runbook/cancel_misses_batch_of_previous_release.

**How it shows.** A row before the latest 64 old receipts was not counted.

**Cause.** Older receipts are tested only if they match a row, and a cancellation has none.

**Fix.** A cancellation tests all of them. A signer without the key file reports `is_lower_bound`.

**Cost.** About 1,000 hashes per unattributed old receipt and cancellation.

**Test.** `cancellation_counts_an_early_row_of_release_0_3`.
