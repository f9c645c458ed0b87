# A withheld offer delayed a survey until the blocks were pruned

**Found by.** Simulator seed 1307021.

**How it showed.** After a partition, a gateway stayed at height 14 for more than its limit of 1,464 ms.

**Cause.** The gateway's survey started at 7.079 s, and three peers had sent samples of the next blocks by 7.099 s. A false source claimed
a snapshot at height 18 and withheld its offer. The survey waited 500 ms for that offer, although the snapshot would have cost more than the
blocks at any size. The peers pruned block 16 meanwhile. A second survey found only snapshots above height 15, and a gateway
waits before it skips blocks.

**Fix.** A survey ends as soon as its best plan is a seated peer's blocks, and every awaited peer claims only a costlier snapshot.
The claimed cost ignores the size, so it is a lower bound, and the offer cannot change the choice. A survey after a stalled download still waits.

**Rejected.** Ending the survey at the first sample of blocks would let the quickest peer replace the order of preference.
The simulator counts only a partition's listed nodes as affected, so it held this gateway, which was on the minority side, to the stall limit
and not to the 6 s of a catch-up. Changing that would have relaxed a check and hidden the wait.

**Limit.** A peer that withholds its inventory, or the sample of blocks that it claims, still delays a survey by 500 ms. If the last holder prunes
the next block in that time, the node needs a snapshot.

**Tests.** `withheld_costlier_snapshot_does_not_delay_sampled_blocks`, and the seed in `passes_the_seeds_that_once_failed`.
Both fail without the fix.
