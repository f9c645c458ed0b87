# The simulator exempted most stalls, and never recovered during a fault

**Found by.** A review of the checks that were loosened between 0.1.0 and 0.2.0, and a model tester of the checks.

**How it showed.** No run failed. Sets other than 45 equal seats were allowed stalls of 18 to 76 s once any seat was Byzantine,
the whole term of an upgrade had no stall limit, and the catch-up limit added the execution time to the wait at start, which
overlaps it. The operator ran `signer recover` only after the last fault, and repeated it without a bound.

**Cause.** The limits were derived from the worst case of the rounds, and the operator was written to end a run, not to follow the
runbook.

**Fix.** A second clock stops during rounds whose first audible seat is Byzantine or impaired, and every set must finalize within 3 s on it. With late votes, [that fails](late-votes-prolong-honest-rounds.md). An upgrade is exempt only until a block above the highest vote of version 1 is decided. The
operator acts once every node runs, restarts the node after the command, and a refusal with the true last block is a violation.
The 30 s in which an accepted transfer must be final now count from the last successful recovery, because the runbook's recovery of
five seats in turn takes longer. The test of five slow disks among 45 seats is back with its workload and its 2,000 ms.

**Cost.** None in the product. With execution times of 30 to 60 ms and 50 transfers/s, one run of that slow-disk test had a p99 of
2,007 ms.

**Test.** `lost_disks.rs` fails without the rule for silent peers, without that for unproven claims, and without a gateway's state
record. Its sweep of 1,920 runs found forks only where a quorum's signer files were restored while the only newer node was paused,
which is a known issue.

**Wrong guesses.** Removing the upgrade's exemption altogether passed 1,000 seeds, and failed at seed 3030, whose votes of version
1 were nine blocks above the final block.
Seed 201029 showed that the upgrade's term can have only the derived bound, because its validators do not vote early.
