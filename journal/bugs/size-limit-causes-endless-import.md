# A gateway imported and deleted the same receipts endlessly

**Found by.** A model tester who wrote none of the product: `large_block_causes_endless_import`. It is a regression of `small-size-limit-disables-import.md`.

**How it showed.** With a small `max_receipt_bytes` and large blocks, old receipts alternated between served, `not_found` and `not_caught_up`.

**Cause.** The importer left a margin of two segments, but a block is never split, so pruning could free more than that.

**Fix.** Once the limit has deleted anything, the process starts no import below its oldest block.

**Cost.** After each start, such a gateway can import those receipts once.

**Test.** `receipts_that_the_size_limit_has_deleted_are_not_imported_again`, seen failing.
