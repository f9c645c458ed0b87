# Checking P4 from traces

**Problem.** P4 is conditional: it applies while more than two thirds of the stake is up and connected, from 3 s after a
reconnection. A checker that gets the condition wrong either fails correct runs or passes anything.

| option | verdict |
|---|---|
| Poll each node's lag | misses the head changes between polls; not built |
| Use the node's own `is_quorum_reachable` | a node that wrongly believes that it is cut off would excuse itself; not built |
| Suspend the check for 3 s after every fault | would excuse the 3 s after 14 kills, which is where the lag is at risk; not built |
| Rebuild the condition from the fault log and the traces | chosen |

A node or a link counts once it has been up for 3 s, and stops counting at once. P4 applies to a node while such nodes on
its side hold a quorum of each set that a head within the lag bound needs. A failure that leaves a quorum therefore starts
no grace period. Unit tests on synthetic traces show that each check can fail.

**What the first version missed.**
- "Caught up" is the node's own claim. A cluster that never claimed it after a restart would have passed without finalizing
  anything. A node that is behind for 60 s with a running quorum is now a violation.
- A pass can be nearly empty. Three 120 s runs with a fault about every 2 s plus its duration had P4 apply for 27%, 43% and
  52% of node time. The report states this share as `liveness_checked_ratio`.
- One run showed finality returning 3,756 ms after a quorum was back. The traces showed that the quorum had been back for
  20 ms before the next kill. An interrupted recovery now has no figure.

**It was weaker than the history checker**, in three ways, so `bench` passed runs that the checker failed.
- Its limit on a stall was 6 slots, 4.5 s, and not 3 s.
- A stall counted from the end of the grace period. After a reconnection the chain thus had 7.5 s, and not 3 s. The gap now
  counts from the chain's last new block, and a node that keeps rising but trails the others by 3 s is a violation too.
- It waited for a starting node's own claim to be caught up, so a slow start excused itself. A node that holds the highest final
  block now counts from 3 s after its start, whatever it says.

**Overload is not excused.** With the machine's load average above 100 and another cluster at a higher priority, 8 of 14
end-to-end tests failed, several with stalls of 3 to 7.5 s. The harness's own threads were 2 s late in those runs, and the
report's warnings said so. The limit stayed as it was; the tests run one at a time on small machines.
