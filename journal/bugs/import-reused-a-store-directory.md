# An import repeated one block without end

**Found by:** a model tester of storage.

**How it showed:** After `max_receipt_bytes` was raised, the first block of a gap was downloaded 160 times a second and never
stored.

**Cause:** A store was named after its first height. One of that name still existed with later blocks, and ignored the lower one.

**Fix:** A block goes only to a store that ends below it, or to a new one with an unused name. Pruning orders the stores by their
last block.

**Cost:** None.

**Test:** `raised_size_limit_refills_the_pruned_start_of_an_imported_store`.
