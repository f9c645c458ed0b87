# A Byzantine proposer made every node store 122 MB per block

**Found by.** A model tester of the core.

**How it showed.** One seat proposed a block that named one batch of expired transactions 366 times. It uploaded 0.3 MB and paid
no fee, and each block log grew by 122 MB.

**Cause.** The log skipped a batch that an earlier block had stored, but not one that the same block repeated.

**Fix.** A block stores each batch once, and lists its offset as often as it names it. The format already allowed that. Forbidding
the repetition would change block validity.

**Cost.** None. A syncing node still downloads each repetition, which the block limit bounds.

**Test.** `batch_that_one_block_repeats_is_stored_once`.
