# Round trips in a node's catch-up

## Problem

A validator that restarted 300 blocks behind needed 8.6 to 12.1 s in 0.3.0, against 2.4 s in 0.1.0. Seven of 100,000 simulator seeds
also exceeded 6 s for a few dozen blocks. Traces showed 11 to 30 serial round trips of up to 330 ms:

- Four arbitrary claimants served the blocks. The rewrite of the sync had dropped the order by distance.
- Gossip filled the mempool within seconds, so every block was first requested without its batches.
- One range was in flight, and each handoff drained the pipeline, because only an import yielded the next set.
- A second sync fetched the blocks that became final during the first.
- The check of a snapshot's offer sent 6 or 7 requests in sequence.
- A gateway waited 2 s for a holder, surveyed again, and then took the oldest snapshot, which is pruned next.

**Roofline.** 300 blocks at 3,000 transfers/s are 119 MB, or 0.95 s at 1 Gbit/s. Their execution takes 1.5 to 2.4 s, and loading the ledger 0.7 to 2.5 s.

## First step: order, batches and four ranges

| 300 blocks behind; seconds (runs), on 4 cores of a busy machine | 0.3.0 | first step |
|---|---|---|
| standby of 7 seats, after loading | 3.3 to 10.5, median 5.3 (10) | 2.7 to 3.4 (5) |
| the same, with every peer 325 ms away | 11.1 to 12.3 (3) | 5.9 to 7.2 (3) |
| one of 10 seats, from its start | 5.9 to 7.2 (3) | 3.4 to 5.3 (3) |
| 60 blocks of 50,000/s | 5.9 to 8.0 (3) | 4.4 to 4.6 (3) |

## The remaining changes

Any change of timing can make one seed pass. So each of the seven scenarios ran with 60 random streams, and the table counts the failures of those 420 runs.

| design | failures |
|---|--:|
| 0.3.0 (with other streams, on which the first step had 75) | 136 |
| first step | 66 |
| base: the [survey with samples](sync-plans-from-verified-samples.md), and a queue that is bounded in blocks instead of ranges | 36 |
| base, and only: the pipeline crosses handoffs | 11 |
| base, and only: the offer's requests are sent together | 24 |
| base, and only: a gateway takes a snapshot up to 8 blocks newer than the oldest | 32 |
| base, and only: the nearest seats serve | 36 |
| base, and only: a hedge does not wait twice the previous duration of its target, if that was one round trip | 38 |
| **all** | **1** |

The last two single changes gain nothing here. The order by distance is part of the first step, whose gain on real processes is above. The hedge rule matters
against false sources, which these runs leave out: a peer that never answers has no duration, so it was preferred to honest ones.

With round trips of 70 ms in virtual time, ten terms of blocks took 1,650 ms in 0.3.0, a snapshot 720 ms, and a gateway's snapshot 2,590 ms. The tests in
`round_trips.rs` now limit them to 980, 560 and 2,350 ms.

| one of 7 seats, 296 to 355 blocks behind, from its start; alternating runs | seconds |
|---|---|
| 0.3.0 | 9.6, 9.0, 10.5 |
| now | 7.3, 6.9, 5.0 |

All nodes shared 4 cores of a machine whose load average was 92 to 126 on 32 cores. The new node loaded its ledger for up to 2.3 s, and its ledger thread ran for
1.8 to 2.3 s and waited for a core for 0.9 to 2.0 s. So these runs measure mostly the machine. Under similar conditions, `restart-validator` with 10 seats
took 13.7 s with an early version of this design, and 4.7 s with the final one.

| `benchmarks/scenarios/run-scenario restart-validator`, alternating on a separate 32-core AMD EPYC virtual machine | seconds |
|---|---|
| 0.3.0 | 7.9, 6.6, 12.9 |
| 81c9008 | 5.5, 4.7, 4.9 |

**The target of 4 s is missed.** The host was contended during the third pair. These runs were not traced. In the smaller ones, loading the ledger and executing
the blocks took most of the time.

No node exceeded the 6 s for becoming active in 42,000 fresh seeds, or in about 19,000 others that were selected for pruning and long faults.
One of them, seed 1307021, exceeded the stall limit, because [a withheld offer delayed its survey](bugs/withheld-offer-delayed-sampled-blocks.md).

## Options

| question | chosen | rejected |
|---|---|---|
| The next term's set | Request the seats, and compare their hash with the verified root. | A handoff proof costs a pairing, and proves nothing more. |
| Dependent requests | A prefetch keeps a response until its query exists. The checks keep their order, and a wrong prediction costs one request. | One combined request, which released nodes cannot serve. |
| The first chunk | It waits for the verified offer. | A prefetch would save one round trip, but distort the rate that a probe is compared with. |
| The gateway's wait | Inventories and offers are refreshed during it, and it counts from the start of the sync. | Downloading during the wait: peers can prune the blocks after that snapshot meanwhile. A shorter wait skips more receipts. |

## Mistakes

- With terms of 8 blocks, a limit of four ranges allowed only 32 blocks in flight.
- A refused range above the tip marked its peer as lacking the bodies below it. A request that looks ahead now excludes the peer only from that request.
- Waiting for the refusals of that range delayed the end of a sync on a slow link, where they queue behind data.
- Responses for later blocks postponed the suspicion that the first block was pruned, by 2 s in one trace. Only large fragments postpone it now.
