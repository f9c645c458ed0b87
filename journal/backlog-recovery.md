# Working off the backlog of a stall

## Problem

With 65 nodes on one 32-core machine at 3,000 transfers/s, single nodes paused for 3.1 to 3.5 s a few seconds *after* finality
had resumed from a 20 s outage. Blocks doubled from 4,164 to 32,480 although their parents were already late. After a restart of
everyone during a partition, the same backlog arrived while consensus was resuming, which took 2.4 to 3.3 s.

## Profile

`perf record -a -g`, over the 6 s after a 20 s outage, on ea446a0's code. The machine was saturated.

| CPU time | core-seconds |
|---|--:|
| zeroing huge pages on their first use: 33 in the ledger's workers, 9 network, 7 executor, 6 verifiers, 2 gateways | 58 |
| network threads, without those faults | 29 |
| execution and state hashing | 22 |
| transfer signatures | 19 |
| consensus | 10 |

- **The kernel time is heap growth.** This virtual machine returns free pages to its host, and a huge page that comes back is
  zeroed at about 190 MB/s; one that was just freed, at 11,500 MB/s. A block copies each bucket of the state tree that it
  changes, so a block of ten times the usual size needs memory that the node has never touched. The cost of a transfer therefore
  *rises* with the block's size, the first time.
- **Each thread has its own heap.** From 4,096 unverified signatures, the executor used Rayon's global pool: 32 new threads in
  each of 60 processes.
- **The backlog arrives at once.** A gateway refuses transfers until it has caught up, and then received 10 s of them. Their
  verification took 12 to 18 cores in the second in which the first block needed its acks.
- **Clients repeat it.** A look-up reports a transfer in the backlog as `unknown`, so the load generator sent 42,000 to 69,000
  again in a run with two outages, each to another gateway.

## Options

Each row adds to the previous one. *Pause* is the longest time between two final blocks of any node in the 9 s after finality
resumed. The schedule kills 20 seats for 15 s ("outage"), and then restarts everyone during a 12 s partition ("restart"). Each row is
**one run**, with builds running at a lower priority, and the host's steal varied, so small differences mean nothing.

| change | steal | outage: pause | restart: resume | restart: pause |
|---|--:|--:|--:|--:|
| none | 12% | 3.37 s | 2.93 s | 2.64 s |
| [X25519](reconnection.md#cpu-time-of-a-reconnection), and blocks sized by the executor's time | 22% | 1.65 | 2.67 | 1.00 |
| *instead of the next rows:* verifier threads at nice +10 | 19% | 1.16 | 2.93 | 1.00 |
| verification ahead paced at two blocks per slot | 19% | 1.71 | 2.40 | 1.16 |
| *instead:* at one block per slot | 1% | 1.25 | 1.74 | 1.53 |
| gateways batch 1,000/s during the stall | 0% | 1.22 | 1.57 | 1.75 |

The next table has two outages and three restarts per run, without steal.

| code | outage: pause | restart: resume | restart: pause | backlog gone after |
|---|--:|--:|--:|--:|
| ea446a0 | 3.85, 1.87 s | 2.32, 2.60, 1.71 s | 1.03, 1.44, 1.01 s | 5.3 to 6.8 s |
| all of the above, and the verifier threads instead of Rayon's pool | 1.21, 1.27 | 1.88, 1.50, 1.25 | 1.02, 1.12, 1.09 | 6.8 to 8.4 |
| the same without the pacing of verification | 1.50, 1.27 | 1.79, 1.44, 1.16 | 1.69, 1.77, 1.73 | 6.2 to 8.3 |

A busier machine: the whole run confined to 22 cores, old and new alternately, with one outage and two restarts each.

| code | outage: pause | restart: resume | restart: pause | `bench` |
|---|--:|--:|--:|---|
| ea446a0 | 3.64 s | 3.58, 1.39 s | 1.55, 2.08 s | **P4** |
| 4c6fcad | 1.78 | 1.21, 1.08 | 1.68, **2.61** | pass |
| ea446a0 | 3.32 | 3.08, 2.84 | 1.51, 1.60 | **P4** |
| chosen: gateways also limited to one block per slot during the recovery | 1.82 | 2.20, 2.22 | 1.88, 1.44 | pass |
| ea446a0 | 3.57 | 2.71, 2.71 | 1.01, 1.25 | **P4** |
| chosen | 1.59 | 2.15, 2.09 | 1.34, 1.67 | pass |

In the pause of 2.61 s, the gateways had released the whole backlog when the stall ended, and 23 nodes stopped hearing a
quorum. The last change is for that case; four samples do not prove its gain. In the resume of 2.20 s, three rival blocks were built
within 60 ms, and the votes followed 1.1 s later.

## The two seeds that had failed

On all 32 cores, one run each, and none repeated. `bench` passed all four, and the history checker passed the two on ff80e1a; it
did not judge the others. ff80e1a also changes consensus.

| seed | code | resume after a restart of everyone in a partition | longest other resume | longest pause |
|--:|---|---|--:|--:|
| 7794 | 4c6fcad | 1.67, 1.83, 1.90, 1.14, 1.62, 1.51, 1.25 s | | 1.74 s |
| 7794 | ff80e1a | 1.27, 1.41, 1.26, 1.45, 1.31, 1.37, 1.36 s | | 1.27 s |
| 5928 | 93335de | 1.71 s | 1.40 s | 1.62 s |
| 5928 | ff80e1a | 0.72 s | 0.99 s | 1.74 s |

Seed 5928 loses its quorum again within 9 s of one resume, and that interval is left out of its longest pause.

## What it costs

- **The backlog takes up to 4 s longer.** In the three pairs above, the p99 of submit → verified was 25.5, 31.0 and 27.5 s before, and
  25.2, 23.1 and 24.0 s after. The outage itself dominates it.
- **A burst is not limited**, because it causes no stall. 50,000 transfers of one sender took 4,269 and 4,022 ms before, and 3,830
  and 3,846 ms after, alternately.
- **At a high rate, full blocks return about 2 s later.** With 4 validators, 3 gateways, 100,000 transfers/s and a 6 s stall, one or two
  blocks after the stall held only 5,000 transfers. Gateways refused 326,000 transfers, against 318,000 before; one run each. The
  capacity of 140,000/s on separate machines was not measured again. No limit applies without a stall, but the verifier threads now
  verify what remains of every large block.
- **An accepted transfer can wait in its gateway** for some seconds after the submitter has released it. If that gateway then
  crashes, the payer's next round sends it again.

## Why the limit is what it is

- **The signal is the executor's time, not the lateness of votes.** Votes are also late on a slow network (F1), where smaller blocks
  would not help and the limit would never grow. The time to fetch batches is left out for the same reason.
- **The limit is state, not a function of the parent.** Otherwise every empty block, which any proposer can build, would reset it.
- **A new stall resets it.** At first, a stall during a recovery kept that recovery's limit. With seed 5928, the first block after
  a 21 s outage then held 24,777 transfers. The tables above predate this fix.
- **It ends after 64 blocks.** A validator whose normal load keeps its executor busy for more than half a slot would otherwise
  never work off the backlog, and so never lose the limit.
- **It counts transactions, not receipts.** A repeated transfer takes space and a signature check, and has no receipt.

## Wrong guesses, and what was not built

- *Lowering the verifiers' priority* looked like the direct fix. It did not shorten the resume, and [capacity-tail.md](capacity-tail.md)
  had already found that it delays relays.
- *Pacing verification alone* moved the work into the executor. That started Rayon's pool on every node, and a block of 8,000 took
  0.9 s at the median node.
- *The allocator's purge delay* is not the cause this time: the pages had never been mapped. `prefault_bytes` would move the cost
  to the start, which is the wrong time after a restart of everyone; it was not measured here.
- *Dropping a repeated transfer at the second gateway* would save up to half of the backlog's traffic. But the first copy is in a
  peer's batch that this gateway has not verified and does not repeat, so a lying or crashed peer could suppress the transfer.

## A stall of 30 s with 60,000 terminals

The target is normal latency 5 s after a stall of 30 s at 3,000/s, and `stall-reserved-cores` needed 24 s or more. These are single runs. The first three had a quiet machine of 32 cores, and the last had four busy ones.

| seats; terminals | the p99 is below 2.2 s after | the blocks after the two of the stall, in thousands | busy cores during the stall: user; kernel | p99 of the fleet's queue |
|---|--:|---|--:|--:|
| 45; 60,000 | over 15 s; the backlog was verified after 27 | 2, 2, 4, 8, 4, 3, 3, 5, 0.5, 10 | 5; **13** | 25 s |
| the same, with `--shared-verification` | over 15 s; after 22 | 2, 2, 2, 8, 2, 10, 6, 7, 7, 5 | 5; **13** | 19 s |
| 45; 6,000, with `--shared-verification` | 6 s | 4, 7, 14, 17, 12, 8, 18, 15, 10 | 4; 3 | |
| 7; 100 | 3 s | 3, 5, 10, 27, 23, 33 | | |

**The terminals saturated the machine before the stall had ended, and not by verifying.** Every unpaid invoice keeps a terminal waiting, so their number grows during a stall. Each asked each of its gateways for its status every 3 to 6 s, on a new connection.
With 5,000 terminals at 300/s, 13,000 sockets were open, and the terminals opened 1,300 to 1,500 connections per second from the time that they noticed the stall. In production each of those is a TLS handshake, at a gateway that will soon need its cores.

A waiting terminal already follows each gateway's [commit feed](commit-feed.md), which shows a gateway that is ahead without any request. So a gateway whose feed shows the same stall is now probed about once a minute, for the backends that a load balancer hides.
A gateway without an open feed is probed as before. In the run with 5,000 terminals, the connections that were opened within 36 s fell from 31,321 to 2,539, one run each.
**The run with 60,000 terminals was not repeated.**

The third row has another limit. Its 60 validators verify the backlog's 90,000 signatures on the same 32 cores, of which 27 were busy, so the measured capacity keeps blocks below 18,000. The window itself needs six doublings, which is the 3 s of the last row.
