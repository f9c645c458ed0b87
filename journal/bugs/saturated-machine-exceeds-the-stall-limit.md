# 65 nodes on one machine exceed the stall limit in a burst and after a long stall (open)

**Found by.** The project's scenarios `stall` and `tenfold-burst`.

**How it showed.** On an idle 32-core machine, all three runs of each violated P4 at eceaaf0, as did those of 0.2.0. Single
validators trailed for up to 13 s. [one-machine.md](../one-machine.md) has the runs.

**Cause.** The machine is 62 % busy before the stall, and 96 % for about 25 s after it, without any wait for the disk. Rounds then
have many rival proposals. With cores of their own for the terminals, two of three runs of `stall` still failed at 9b37d59, and one
of 0.2.0, so they are not the only cause.

**Fix.** These runs and `restart-all` showed five bugs, which are fixed: [refusals after a
stall](slow-recovery-counted-as-a-full-upload.md), [requests for grants](requests-for-grants-slow-a-restart-of-all-nodes.md),
[yielding threads](threads-lost-their-share-of-a-saturated-machine.md), [lost back-pressure](late-finality-caused-no-back-pressure.md)
and [a starved sync](consensus-backlog-starved-the-sync.md). The longest gaps of `stall` fell from 5.4 to 9.4 s at 5a6546f to
3.9 to 4.5 s at d9dc2ee, so every run still violates P4. Three runs of `tenfold-burst` at 39b2e89 had no violation.

**Test.** None, because it needs the whole machine. The simulator gives each node its own processor.
