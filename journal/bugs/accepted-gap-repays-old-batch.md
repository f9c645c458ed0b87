# One accepted history gap lets every old batch pay again

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/accepted_history_gap_repays_old_batch.

**How it shows.** February's `--accept-history-gap` let January pay twice.

**Cause.** The journal stored one bound for all batches.

**Fix.** It stores the confirmation per batch. A refund or a deadline that starts after the gap needs none. The bound that earlier releases
stored still counts, because it also covers what they had read themselves.

**Cost.** A journal with a gap needs the flag for each new batch without a deadline.

**Test.** `accepted_gap_covers_only_its_batch`.
