# The node around the replica

## Problem

The first release's node mixed decisions with I/O: 24 of its 52 files shared one `Context`, and the simulator only modelled its
mempool, fetch and sync. The replica now holds every decision. This page records how the threads around it were chosen, and what
each later change gained.

Figures from separate machines are single runs with 45 seats on the reference network, unless they say otherwise. Those machines are
virtual, and differ in speed by up to a factor of 2.

## The switch

The plan was to put the old engine inside the replica first, behind a trait, and then to swap the engines. That step was skipped: the
simulator already ran the replica with the new engine, and an adapter for the old one would have been deleted at once. The first
benchmark of the rewritten node passed, and so did the process tests, with one exception.

That test delayed votes by 140 ms of a 250 ms slot, and asserted that most miss the next header. Version 2 sends a vote together with
the ack, so only 28% did. The run stays, and the assertion moved to a delay of 200 ms, where 95% miss.

## A gateway's disk

A quorum stores a block before it votes, so a gateway need not wait for its own fsync. But proofs are built from the header history and
the term archive, which the storage thread wrote after that fsync.

| option | verdict |
|---|---|
| archive on the driver thread | an append can block behind a slow fsync of the same file system, and would stop consensus |
| archive on the ledger thread | it would wait for the execution of the next block, 100 ms or more at full load |
| **archive on a thread of its own** | chosen; the archives can then be ahead of the log, as they already were during a sync |

With a 1 s fsync on one of five gateways the p99 was 1,971 ms, against 1,955 without it. The first release had 3.5 to 6.3 s.
`/status` still reports only what is on disk, so that it never falls across a restart.

## The signer file

Every vote waits for it. Replacing it takes two fsyncs and a rename; overwriting one sector takes one `fdatasync`. In 150 alternating
writes on a busy machine the median was 7.5 against 2.5 ms, and the p99 16 against 6.5. Two alternating slots were rejected: damage to
the newer one would silently restore an older watermark. A torn single sector fails its checksum, and fences the validator.

## Late acks under packet loss

With 1% loss and 14 seats dead, the p99 was 2,333 ms. The first guess was page faults during execution, because every remaining seat
is needed. The traces refuted it: execution took 12 ms and the write 8 ms. Instead, one to four validators per slot acked exactly one
round trip *to the proposer* late.

The fetcher asks one holder and the nearest other peer. Consensus listed every peer as a holder, so no near peer was ever asked. Each
side's unit tests passed, and one of them even asserted the full list. With only the real holders listed, the simulated p99 of that
scenario fell from 2,133 to 1,957 ms (four seeds each).

## Decoding

The network thread passed each large batch to a blocking task and awaited it, to keep each peer's order. At 280,000 transfers/s a
validator then had 67 MB of batches waiting, with 37% of its CPU idle: two thread switches per batch, on busy cores, were the limit. The
mempool no longer needs that order, so two decoder threads now read a queue. The median receive queue became 0, and the largest 1.4 MB.
The same run had a fix of the relays, so the gain in throughput, from 128,000 to 280,000/s, belongs to both.

## The priority of verification

Verification takes 1.7 of a validator's 4 cores at 280,000/s, and competes with the execution of the current block. An earlier attempt
lowered the priority of all verifier threads and lost, because relays verify there too (`capacity-tail.md`). A second attempt
(`f72b85a`) lowered only the jobs that nobody waited for yet. The median execution of a block fell from 132 to 120 ms, and the median time
from a slot's start to a quorum's votes from 454 to 407 ms.

It was reverted too. A block or a proposal can begin to wait for a job that is already running, which inverts the priorities. After a
restart of all validators at a load average of 156, finality stalled for 6.1 s: validators had executed and acked a block about 2 s before
its certificate took effect. The cause is inferred: verdicts are not traced, and busy loops beside four validators did not reproduce
the stall. Verifying such a batch again at the normal priority would keep the gain, but adds work exactly when the CPU is short,
and was not tried.

## Prefaulting

| `prefault_bytes` at 280,000/s, a million accounts | execution, median | a quorum's votes, median | memory |
|---|--:|--:|--:|
| 2 GiB | 120 ms | 407 ms | 3.0 GB |
| none | 139 ms | 413 ms | 1.2 GB |

The ledger that is updated in place allocates little, so the benchmark no longer sets it.

## Snapshots and restarts

A restart executes every block since the last snapshot, and 1,000 full blocks are 68 GB. A snapshot is now also due once the log has
grown by the last one's size, as in Raft, so snapshots never write more than the log. At full blocks they are at least 64 to
128 blocks apart: with half of that, most validators were writing one at any time, for a quarter of a core. A limit on the ledger's measured time was
rejected: it would make a starved node write snapshots more often.

The signer's wait of 3 s now overlaps the loading of the ledger, and another thread reads and decodes the blocks of the replay.

After SIGKILL of all four validators on one busy machine, with a warm page cache, finality resumed in 3.8 s with a million accounts and in
13.8 s with 10 million. Loading the larger snapshot, on one thread, is about 12 s of that.

## Capacity after these changes

Ten million accounts, across a handoff, and with the low-priority verification that was later reverted.

| cores per validator | offered per second | p50 | p99 | refused |
|--:|--:|--:|--:|--:|
| 4 | 250,000 | 1,874 ms | 2,517 ms | none |
| 8 | 380,000 | 1,885 ms | 2,574 ms | 0.02% |
| 8 | 420,000 | 1,965 ms | 2,643 ms | 0.5% |
| 8 | 500,000 | | 3,395 ms, of those verified | 2.4% |

Four cores carry about 285,000/s at most: verification takes 1.7, and the test network's tunnel 1.0.

## CPU time at 3,000 transfers/s

A validator uses 0.146 cores, against a target of 0.13. In a profile with 65 processes on one machine, the network thread had 42% of
the samples, the driver 32% (about a third of it BLS), verification 17% and the ledger 7%. Waking threads, 1,150 times a second, is the
largest single cost. Two remedies were considered and not built:

- Short sleeps during the active part of a slot gained 3 millicores in `network-wakeups.md`, and cost latency.
- Sending no parity on paths without recent loss would halve the consensus packets, but only on a network that never loses any.

## Catching up at a high rate

A validator that restarted at 250,000 transfers/s had not caught up 48 s later. It imported one block per second, while the chain grew
by 1.33. Blocks of more than 50,000 transfers were requested one at a time, and a range takes three round trips: headers, first page, other
pages. Those are 1 s to a peer at 325 ms. A range now has at least 4 blocks, which are 272 MB when they are full.

In the sync's test harness, with four peers at 325 ms, ten blocks of 17 MB took 9.5 s before and 3.9 s after; the chain produces them in
7.5 s. Two runs of real processes after the change, on one overloaded machine, did not catch up either, so they neither confirm nor refute it.
