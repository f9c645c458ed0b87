# A lower `max_block_log_bytes` freed nothing after a full disk

**Found by** a model tester who wrote none of the product: `disks/lowered_block_log_limit_frees_no_space`.

**How it showed.** Every start ended with a full disk again.

**Cause.** The log was pruned only after a new snapshot, which did not fit.

**Fix.** A start applies the size limit, down to the oldest snapshot, before its first append.

**Cost.** None.

**Test.** `start_applies_a_lowered_size_limit_to_the_block_log`.

**Wrong guesses and rejected options.** Applying the age limit too would delete blocks that a gateway has not uploaded, because its uploader starts
later.
