# 65 nodes on one machine exceed the stall limit in a burst and after a long stall (open)

**Found by.** The project's scenarios `stall` and `tenfold-burst`.

**How it showed.** On an idle 32-core machine, all three runs of each violated P4 at eceaaf0, as did those of 0.2.0. Single
validators trailed for up to 13 s. docs/performance.md has the runs.

**Cause.** Unconfirmed. The terminals' verification queued for seconds, and every node verifies every transfer, so the machine was
probably saturated. With cores of their own for the terminals, two of three runs of `stall` still failed at 9b37d59, and one of
0.2.0, so they are not the only cause.

**Fix.** Two regressions that these runs and `restart-all` showed are fixed: [refusals after a
stall](slow-recovery-counted-as-a-full-upload.md) and [requests for grants](requests-for-grants-slow-a-restart-of-all-nodes.md).
The runs above precede both fixes.

**Test.** None, because it needs the whole machine. The simulator gives each node its own processor.
