# A slow proposer, and the time that is left for a block's parts

## Problem

On 80 machines with 10 million accounts, the surge had a p99 of 2,779 ms, with 36 episodes of yielding in a load curve. On one machine, a seat with 1.6 of 4 cores had raised the p99 to 2.9 s, with
refusals. The traces of the first, and a log of the ledger's jobs on five seats, showed these causes:

| symptom | cause | evidence |
|---|---|---|
| Three blocks after a handoff were 500 ms late | The new seats relayed batches over cold TCP connections | The proposals left on time. Voters lacked batches for 200 to 900 ms, growing with their distance. A handoff to seats that had relayed before had no delay |
| 85 ms "in the voters" at every load | 55 ms were the offset of the gateways' clocks | Each gateway was a constant 52 to 74 ms late, and some validators 22 ms early. With one clock it was 5 to 7 ms |
| Proposals were 100 to 270 ms late, several in a row | The parts began too late | The ledgers had hashed the parent's state 260 ms after its slot, and got the first part at 400 ms. The late proposers were no slower than others |
| A backup's block took 158 + 168 ms | Nodes had followed the seat that then yielded | The backup had executed 43 ms of its block before the slot |
| Refusals beside a slow seat | The former capacity controller | The slow seat yielded every turn, and no proposal was over 36 ms late. Blocks still varied from 113,000 to 219,000 transfers |

**The wrong guess** was that a seat which is always slow does the harm. In the simulator, one with 0.8 to 1.8 cores yields, and the p99 stays below 1,915 ms. The harm comes from a host that withholds cores
in bursts. The seat then announces, and yields so late that its backup needs longer than it would have.

## Options

Ten simulated seats had the CPU load of 250,000/s. One was limited to 1 or 1.5 cores for 1.4 s in every 2.5 s. The cells are the three highest p99 of eight seeds, in ms. A healthy chain has about 1,870.
Each row adds to the previous one, so only the differences show what a change gains.

| option | 1 core | 1.5 cores | verdict |
|---|---|---|---|
| before | 2,379; 2,515; 3,992 | 2,076; 2,156; 3,369 | |
| Announce once the parent is acked and executed; follow backups; never take a turn back | 2,329; 2,344; 2,686 | 1,921; 2,679; 3,201 | Kept. Without a slow seat it gains under 10 ms in the simulator, whose executions do not vary |
| A seat that has announced ignores the late lists | 2,019; 2,686; 3,245 | 1,895; 1,904; 1,970 | Replaced, because a seat whose link fails would keep its turn too ([patch](patches/announced-seat-ignores-lists.patch)) |
| Yield while still executing a block that a quorum has voted for | 1,899; 1,924; 2,655 | 1,905; 1,910; 1,937 | Kept. The lists need the execution to end first |
| Instead of ignoring the lists: only slow executions no longer count for such a seat | 1,899; 1,924; 2,665 | 1,908; 1,954; 3,255 | Kept |
| A backup's announcement never displaces that of a seat which still has its turn | 1,899; 1,924; 2,204 | 1,908; 1,954; 2,019 | Kept. Following the backup had reverted a block whose proposal was about to arrive. It forgoes about 50 ms behind a seat that announces and withholds |
| **A seat that begins to yield cancels its build** | 1,886; 1,903; 1,925 | 1,909; 1,910; 1,926 | Kept. It had proposed beside its backup. This row also has the new capacity controller, with which one seed had 3,184 ms before |

These were not kept:

- **Scheduler slices** of 100 ms for the verifiers, or 0.1 ms for the ledger's threads, so that the ledger preempts at once without a higher weight. Six runs of five seats showed no gain, but the host delayed their CPUs for 130 to 190 s in five of them.
- **A backup that continues the first seat's parts** was not built. The ledger cannot revert a suffix, and voters have often executed one more part than the backup.

**The rule for a seat that still executes had a defect.** After a sync or a restart, every seat executes an attested block again. All yielded, and the round timed out after 5 s. Four of 20,000 seeds found that, and none of the
scripted tests. A repeated execution no longer counts.

## Result

The next run at full size, which also had warm relays, a faster ledger and a new capacity controller, had a p99 of 2,107 ms in the surge with 10 million accounts, and 2,984 ms with 100 million.

With 45 real seats on 8 cores and a load above their capacity, three concurrent runs had 1.05, 1.16 and 1.41 builds per block, and gaps of 1,873, 1,513 and 2,344 ms. [Before](rival-proposals.md#result), they had 1.38 to 2.20 builds.

In the simulator, 14 of 45 seats were faulty, in every third seat. The cells are the p99 of three and two seeds, without refusals:

| the 14 seats | the CPU load of 100,000/s | that of 250,000/s |
|---|---|---|
| are healthy | 1,849 to 1,852 | |
| have crashed | 1,915 to 1,923 | 1,967; 1,975 |
| withhold their proposals | 2,419 to 2,424 | 2,537; 2,563 |
| announce falsely, and withhold half | 2,410 to 2,437 | 2,834; 2,835 |

No two of those seats have consecutive ranks. Each further withholding rank in a round adds 325 ms.

## Should a header commit to its parent's receipts?

That design is due if the parts leave over 100 ms on the path. The time is that of the proposer after the slot's start, plus that of the voter at the two-thirds quantile after its ack, for 17 to 20 blocks of a surge:

| run | median | highest | blocks above 100 ms |
|---|--:|--:|--:|
| 10 million accounts, before | 76 | 197 | 5 of 17 |
| 10 million accounts, after | 47 | 190 | 3 of 20 |
| 100 million accounts, after | **191** | 271 | 15 of 20 |

So the parts suffice with 10 million accounts and with failing proposers, **but not in a surge with 100 million**. [The other design](patches/deferred-execution.patch) is not built. It changes every verifier, and costs deployed ones a block. It would
remove these 191 ms of that run's 784 ms above the target, and raise no throughput, so the small blocks below come first.

## What remains

Later entries treat the first three points: [short blocks](confirmed-batches.md), [the capped proposer](fetch-order.md), and also [the other design](deferred-execution.md).

- **A slow seat does not yield after a backup's block**, because only a first seat's proposal is evidence. With 100 million accounts, a seat that had lost 1.7 cores entered its round 151 ms before the slot, and proposed 75,625 transfers of about 185,000.
  Counting a backup's block would let Byzantine backups pass the turn to each other. The evidence would have to exclude the delays that a proposer can cause.
- Two later blocks of that run had 111,131 and 150,800 transfers, from proposers that were 230 ms late after blocks of 262,000 and more. The cause is not traced.
- A proposer whose link is capped just before its slot loses to its backup after 350 ms. In some runs of a failing region, finality then pauses for up to 2 s. That is not traced either.
- A backup's build cannot be interrupted, so it executes the winner late. That matters only in small sets.
- Of 20,000 seeds before the last two fixes, seed 1006357 fails for another reason. A wiped node is active again 2.2 s before the simulator's limit of four terms, and the run needs 3 s of uptime. Its slots last 250 ms.

## Checks of the final code

10,000 fresh seeds passed. Another 10,000 hit the time limit of a machine whose host withheld a third of its CPU time, and have no result.

The p99 in ms with 45 simulated seats, for seeds 0 and 1. Each release ran in its own simulator. The first two rows precede the last two fixes.

| scenario | 0.5.0, both seeds together | now |
|---|--:|--:|
| `slow-cpus` | 1,962 | 1,920; 1,853 |
| `slow-disks` | 1,927 | 1,873; 1,871 |
| `slow-links` | 1,895 | 1,842; 1,842 |
| `wrong-clocks` | 1,893 | 1,841; 1,841 |
| `capped-links` | 1,936 | 1,876; 1,895 |
| `votes-200` | 2,075 | 2,018; 2,035 |
| `votes-400` | 2,564 | 2,528; 2,509 |

A model that did not write the change read the new form of `fourteen_prolonging_neighbours`, and found it as strict: only its evidence of the attack has changed. Seed 1006357 still fails on the final code, and is now `known_issue_wiped_node_returns_late_in_short_terms`.

**That seed's fault was the simulator's.** Its operator ran `signer recover` on a live chain, because the next set needed two fenced seats, although their fences ended with the start of that term. The restart cost the missing 3 s.
The operator now counts such seats as available. A model that did not write the change found the check as strict: the seed and the limits are the same, and a fence that does not end as announced now fails the run.
