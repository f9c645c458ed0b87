# `/v1/status` showed a lag of 12 blocks

**Found by:** a model tester of the whole system.

**How it showed:** On a node with 2 s fsyncs, whose admin status showed at most 2.

**Cause:** The head came from executed blocks, and the finalized height from stored ones.

**Fix:** The head and the lag are limited by the node's published status. The finalized height stays the gateway's own, because a
client must be able to fetch that block at once.

**Cost:** None.

**Test:** `status_shows_no_head_that_the_node_has_not_published`.
