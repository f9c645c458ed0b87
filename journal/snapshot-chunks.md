# Downloading state in chunks from all of its holders

## Problem

Each node wrote its snapshots at heights of its own, as one stream that only its last byte proved. So a snapshot had one holder.

| fault | evidence |
|---|---|
| A withholding source cost a timeout, and so did each probe of another. | 14 withholding peers of 44: 119 s, and 5 to 28 s with a random order. |
| One peer and one core limited the rate. | 112 s for 100 million accounts on loopback, in 0.3.0. P4's 60 s broke from about 55 million. |
| A restart, or a change of source, discarded the download. One damaged byte discarded a node's own snapshot. | by design |

## Which state is served

| option | verdict |
|---|---|
| Chunks from memory at each peer's current height, joined by a log of changed rows | A prototype converged chunks from seven heights, and exported and verified 100 million accounts in 5.4 s. But a log entry cannot be verified singly, so a liar costs a whole shard. Serving contends with execution, and a new gateway needs an archive's *old* states, which only a disk has. |
| One version pinned in memory for as long as a peer reads it | The undo logs grow by an estimated 1.6 MB/s at 20,000/s, at the request of untrusted peers. It cannot repair an older snapshot either. |
| Chunk hashes that a third of the stake reports | An empty node knows no stake, and the state root authenticates the chunks anyway. |
| **Stored chunks at heights that all nodes share** | Serving is a file read. Resuming and repairing are one mechanism: verify what is stored, and request the rest. The cost is the blocks since that height: up to 2.9 GB at 20,000/s. |

A node can finalize several blocks at once. So the ledger keeps the states of its last finalization, and an offer proves its block as an ancestor if it has no
certificate of its own. Each node delays its write by up to 62 blocks, which replaces the private heights.

## The format

- **Each spec accepts one byte string.** A valid but different split would lead to children that honest peers lack, and they would be blamed. A single leaf moves up
  past empty siblings, so its hash does not show its slot. The index therefore contains such a leaf.
- **A fixed depth alone is not enough.** 2^12 hashes per account put any number of accounts in one subtree of depth 12. A split that the sender chooses cannot be checked. So
  a list of leaves ends at 2 MiB, which the receiver sees, and the last leaf's right siblings become chunks.
- **Buckets are plain SHA-256 hashes**, which versions 1 to 3 fix, and one can have 1.6 GB. Pages with their midstates verify backwards from the hash. Their IDs
  depend only on that hash, so they are requested together.
- **Small parts are packed.** A state has up to about 700 buckets. One request each would cost a small state many round trips.

## Assigning chunks

Virtual time for 19.5 MB from 12 seats, four of them faulty, on a link that needs 7.8 s:

| rule | withholding | trickling |
|---|--:|--:|
| hedge after 500 ms plus twice the latest response time | 9.5 s | 11.8 s |
| hedge if another holder's queue should end in half the time | 9.8 s | 12.8 s |
| **the same, but an unmeasured holder is fast only for one chunk, and a sending one has 2 s** | **8.8 s** | **11.3 s** |

Refusing and lying seats take 8.6 and 8.9 s. The first rule also duplicated chunks that waited in a healthy peer's queue: 14.0 MB for 11.8 MB after an outage. The second gave
seven chunks to the last unmeasured holder.

The window is the number of chunks of the last second, so it needs no estimate of the bandwidth. Without limits on the concurrent verifications, a download and load of 29 MB raised
the peak memory by 108 MB. Three verifications at a time, and decoding one slot at a time, left 54 MB. Pausing the requests while four chunks wait left 40 MB, and 33 MB for a state four times as large.

Later measurements found four more faults, each now with a test except the first:

| fault | evidence | fix |
|---|---|---|
| Holders were first tried in a fixed order. | 14 trickling ones in front: 27.5 s for a download of 11.8 s | a pseudorandom order: 14.7 s. The 11.3 s above became 9.5 s |
| A single seed counted as most seats, so later peers were never asked. | 15.9 s for a download of 1.9 s | keep asking for catalogs, and try one peer without a seat at a time |
| The first catalog's snapshot discarded a partial download of another height. | a test | wait 2 s for its holders |
| Other snapshots were priced at the default rate, so a slow link made a node leave a working minority. | three downloads in 13 s at 4 Mbit/s | measure the link while most seats serve, and leave a slow seat only for most seats |

**Reporting a replaced holder.** Hedges replace a stopped holder without a timeout, so the sync no longer reported it, and consensus could name it first again.
Reporting every overtaken holder with an outstanding response was wrong: at 1 Mbit/s it blamed a source that another had starved on the node's own link. So the report
also requires that the latest chunk took under 500 ms. An offer of 0 bytes is invalid, since every snapshot has a head chunk.

## Results

Virtual time for 25 million accounts (1,475 MB) from 44 seats at 1 Gbit/s, which needs 11.8 s. It has no CPU time and no later blocks. One run each:

| 14 of the seats | none faulty | withhold | lie | send 150 kB/s | withhold later |
|---|--:|--:|--:|--:|--:|
| seconds | 12.6 | 14.6 | 12.9 | 14.7 | 12.6 |

Real processes, all on the same 4 cores of a busy machine. One run each:

| case | seconds until caught up |
|---|---|
| 15 million accounts, idle, one peer, loopback, data in memory | 6.6; 0.3.0: 19.1 |
| 6 million accounts at 20,000/s and an emulated 1 Gbit/s; of three peers none, one lying, one silent | 5.8, 6.2, 5.6 |

In the second case the snapshot alone needs 3.0 to 3.1 s at that rate, and all received bytes 3.7 to 3.9 s. So the goal of 1.5 times the snapshot's time is missed at this size. The chunks
arrived at 91 to 97 MB/s, the ledger was ready 0.2 to 0.3 s after the last, and about 26 blocks took 1.2 s. **100 million accounts were not run.** They would need 48 s at the link's rate, and up to 23 s for the blocks since a snapshot, which is
1.5 times at best when that snapshot is an interval old.

An empty gateway then joined an idle chain with 30 million accounts (1,770 MB) from three peers, with all data in memory. It had 4 cores and the peers shared one, and other work used
the same cores at a load average of 160 to 370. The withholding peer had an upload of 0.1 Mbit/s. The lying one had a changed bit in each chunk, under a valid checksum. The table has the time from the
start until it was caught up, divided by the snapshot's time at the link's rate.

| link | no faulty peer | one withholds | one lies |
|---|--:|--:|--:|
| 500 Mbit/s by `tc tbf` on loopback (28.3 s) | 1.02 | 1.04, 1.03, 1.02 | 1.02, 1.02, 1.07 |
| 1 Gbit/s by `tc tbf` (14.2 s) | 2.02, 1.88, 1.78 | 1.71, 1.83, 1.78 | 1.98, 1.86, 1.77 |
| 1 Gbit/s by the node's own emulation | 1.84, 1.69, 1.58 | 1.64, 1.55, 1.78 | 1.61, 1.62, 1.67 |

A faulty third costs nothing measurable. **1.5 at 1 Gbit/s is not shown.** A join took 45 to 50 s of CPU at either rate, so that goal needs 2.2 free cores, and the node got about 1.8.
The first guess was that the emulation's timers limit the rate, which the kernel's shaper refuted.

## What remains of the survey

A node must still learn which heights exist. One request per peer returns its offers, which saves a round trip. Plans are per snapshot and not per peer, and one that most seats offer is
never replaced. One rule replaces the probes, the takeovers and the inventories during a check: a snapshot that most seats lack is dropped once its measured delay makes it costlier than another plan.

Release 0.3.0 ignores unknown requests, and would choose a snapshot that it then cannot download. So it gets only the old requests, and inventories without snapshots. Keeping the old download for
mixed networks would have kept all of its code, for the case of a node that loses its disk before any peer has upgraded.
