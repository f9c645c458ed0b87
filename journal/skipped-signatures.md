# A slow validator skips the signatures that a quorum has verified

## Problem

At full size, a validator whose host withheld 2.7 of its 4 cores trailed from 80,000 transfers/s on, and never caught up. It spent two thirds of its CPU time on the signatures of blocks that a quorum had already justified.

## Options

| evidence for a skip | verdict |
|---|---|
| A certificate or a decision | Unsafe. Seats ack a block before they check it, so an invalid block can have a certificate. |
| An attestation of a descendant, or a commit certificate | Safe by induction, but unnecessary: a node that is behind receives each block's own attestation. |
| The block's own attestation, at once | The slowest third of healthy seats would lose their late votes, which earn fees, and gateways would get fewer commit votes. |
| **The block's own attestation, once the block has a child** | Chosen. |

A node signs neither a vote nor a commit vote for such a block. On paper, that alone can halt the chain twice. After split votes, a commit certificate may need the slow seat. And at a handoff, the old set's attestation of the root's grandchild
does not replace the new set's. In both cases the node verifies the rest, and then signs.

The skipped batches are not marked as valid. If a rival wins, they are verified before this node proposes them or votes for them.

The simulator records the signatures that each process really checks. It fails a run in which an honest seat votes for an unchecked block, or accepts one that no quorum has voted for. The mutations `VoteWithoutSignatures` and
`SkipSignaturesAfterAcks` trigger those checks.

## Result

Four seats with 4 AMD EPYC cores each carried 250,000/s of the national mix. One was limited to 1.6 cores, where the others used 2.1 to 2.5. One run each, for 10 s:

| | the slow seat trails by up to | p99 of five sampled seconds |
|---|--:|---|
| without skipping | 6,433 ms | 1,982 to 2,326 |
| with skipping | 2,782 ms | 2,830 to 3,245 |

**The wrong guess** was that a seat which keeps up harms nobody. One that is far behind is silent, and its backup proposes at once. One that keeps up takes its turns, late and with the few batches that it has verified.
So a seat that has skipped a block now [yields](yielding.md) the turn two rounds later. The block's voters are a quorum, so less than a third of the stake yields that turn. In the simulator, with 7 seats of which one has three quarters of the CPU time that voting needs, the p99 is then 1,887 ms, against 1,832 without a slow seat.

Three more runs of the four real seats had that rule, and the later changes of admission. The hosts of the virtual machine delayed its CPUs in two of them:

| the CPUs waited for the host | the slow seat trails by up to | executed per second | p99 of five sampled seconds | refused as overload |
|--:|--:|--:|---|--:|
| 3 s | 2,453 ms | 263,866 | 2,042 to 2,862 | 22,370 |
| 187 s | 366 ms | 147,116 | 5,280 to 11,699 | 1,169,872 |
| 158 s | 439 ms | 131,830 | 5,078 to 11,853 | 1,081,788 |

The bench reported no violated promise in any. So yielding removes only part of the cost: the one quiet run is still slower than that without skipping, and has refusals. [A later entry](slow-proposers.md) traces those causes. With four seats, the slow one has a quarter
of the turns, and one more slow seat sets the capacity.
