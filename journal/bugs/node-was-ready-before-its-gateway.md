# A node was ready while its gateway refused every request

**Found by:** a model tester's check of an archive, which failed once on a loaded machine.

**How it showed:** After the admin API's `/ready` had returned 200, the archive served 47 of its 61 blocks. No block was lost.

**Cause:** `/ready` described only the node. A sync hands the gateway dozens of blocks at once, and its push thread then waits for the
receipt writer's queue. Meanwhile the node imports the next range and is caught up, while the gateway trails by over 8 blocks and
answers `not_caught_up`. With 700 ms added to each `fsync` of the receipt writer, that lasted 2.1 s, at heights 106 and 95. The
original run kept no responses, so it is inferred that its 14 failures were such refusals. An operator who restarts gateways in turn
could so stop the last one that serves.

**Fix:** The admin `/ready` also applies the gateway's own check, and requires its listener.

**Cost:** None.

**Test:** `node_is_not_ready_while_its_gateway_has_not_processed_its_blocks`.
