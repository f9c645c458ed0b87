# A checkpoint that was published through an edge missed a distant gateway

**Found by.** A model tester who wrote none of the product: `distant_gateway_misses_checkpoints`.

**How it showed.** The command exited with 0, and a gateway that trailed by 400 ms lacked the file in 8 of 20 runs.

**Cause.** That gateway refused a block that it had not finalized, and the edge needs only one success.

**Fix.** The edge sends the file to each gateway once that has proven the block, for which it waits up to 2 s.

**Test.** `edge_publishes_a_checkpoint_on_a_gateway_that_trails_by_a_block`, seen failing.
