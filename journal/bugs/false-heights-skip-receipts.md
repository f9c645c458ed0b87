# Peers with false heights made a gateway skip blocks

**Found by.** A model tester of the core, by reading. A test confirmed it.

**How it showed.** Two of a gateway's three peers claimed height 1,000,000. The gateway took the honest peer's snapshot in place
of its 400 blocks, and so lacked their receipts.

**Cause.** The plan takes the median claim for the chain's height, and any peer counts. From a false height, every real block
looked older than the receipt retention.

**Fix.** The height is at most the node's own plus the slots since then.

**Cost.** A node whose clock is behind prefers blocks to a snapshot.

**Test.** `majority_of_false_heights_does_not_make_a_gateway_skip_blocks`.
