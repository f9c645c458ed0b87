# The newest final block was reported as pruned

**Found by:** a model tester of the ledger.

**How it showed:** A request for the contents of the finalized height got 410 in 22 to 26 of 60 tries, and 200 soon after.

**Cause:** The gateway published a block before its log had it, and took every absent block for a pruned one.

**Fix:** A block is `pruned` only below the retained range, and otherwise `not_final`. Nodes now also store a block before they
publish it.

**Cost:** None.

**Test:** `block_above_the_retained_ones_is_not_reported_as_pruned`.
