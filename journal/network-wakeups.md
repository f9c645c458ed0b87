# CPU time of small messages

## Problem

A validator has 0.12 cores at 3,000 transfers/s. With 65 processes on one machine, each sending and receiving 1,500
messages of 200 bytes per second (`transport-benchmark mesh`), the network alone took 0.12 cores per node.

The guess was TLS. In the profile, no encryption function reached 1%. The kernel took 63%, and two scheduler functions
(`_raw_spin_unlock_irqrestore`, `finish_task_switch`) took 36%, which points at waking the receiver for each message in
a virtual machine. The rest was flat.

## Options

A worker that runs out of work first sleeps on a timer, so that senders do not wake it, and then handles all arrivals in
one pass. First sweep, one run each, two nodes sampled, on a busy 32-core machine:

| Sleep | cores per node | one-way p50, ms |
|--:|--:|--:|
| none | 0.099, 0.114 | 1.4-1.6 |
| 1 ms | 0.096, 0.103 | 1.6-1.7 |
| 2 ms | 0.075, 0.075 | 1.9 |
| 4 ms | 0.067, 0.069 | 3.7-3.8 |

Three alternating runs of the final code: 0.092-0.119 cores without the sleep, and 0.074-0.091 with 2 ms. The p50 was
1.3-3.3 ms and 2.1-2.4 ms. The p99 was noise from other jobs (9-41 ms and 7-93 ms).

## First choice

2 ms. It adds about 1 ms per hop: an injected delay of 40 ms measures 41.3 ms at p50 without it, and
42.3 ms with it. What remains is proportional to the message count (500 messages/s cost 0.03 cores), so further savings
must come from sending fewer messages. Heartbeats and timeouts already share one 100 ms timer, and heartbeats are sent
only on idle connections.

## In the real node, it lost

With 60 validators at 3,000 transfers/s on separate machines, coalescing took a validator from 0.126 to 0.123 cores, and
the p99 from proposal to justification from 436 to 447 ms (one 40 s run each, side by side). A node handles about half the
messages of the benchmark, and votes arrive in bursts that share a wakeup anyway. The node uses a plain runtime; the
coalescing one remains in `benchmarks/transport`.

## Coalescing only while nothing is urgent

A validator with 1 million accounts used 131 millicores on a busy machine with IFMA: network thread 51, driver 30, executor 24,
verifier 20, storage 5. Context switches in the first two were 20% of all samples, at 337 and 196 per second. A standby validator
writes three messages per peer and slot instead of seven, and its network thread still used 46. So wakeups cost more than writes.

The 2 ms sleep above delayed acks and votes, and was too short to merge much. But for more than half of a slot, from the
justification of its block on, only commit votes, statuses and batches arrive, and no validator waits for those. The driver now
declares that period, and the network thread sleeps 16 ms at a time during it. The sleeps would inflate the round trips from which
gateways compute batch deadlines, hence the minimum over recent pings.

Each change was switched off by itself at commit 08b39ab (`TILBURY_ABLATE`). `run-scenario commit --duration-s 24 --epoch-length
200`, 32 quiet cores without IFMA, three interleaved runs:

| build | millicores per validator | gain | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| 1e4dd98, before | 219 (contended host), 189, 175 | | 890-936 | 1,328-1,373 |
| all changes | 163, 160, 152 | | 887-900 | 1,329-1,333 |
| without wakeup coalescing | 170, 169, 178 | 14 | 903-905 | 1,322-1,329 |
| without statuses on acks, votes and commit votes | 169, 160, 165 | 6 | 892-906 | 1,324-1,328 |
| without the `Lock`'s wait for its vote | 157, 160, 164 | 2 | 886-899 | 1,324-1,329 |
| with an I/O driver in the driver's runtime | 158, 157, 154 | none | 890-903 | 1,322-1,326 |
| all changes, thin LTO and one codegen unit | 152, 152, 150 | 7 | 888-910 | 1,322-1,330 |

Only the first gain is outside the noise of about 5.

- **Statuses on other broadcasts were dropped** (1f21da2, branch `cost-shared-writes`). Each ack, vote and commit vote carried a
  status and restarted its timer. With the shared `Lock`, that cut writes from about 660 to 440 a second. Seeds 0 to 2,000 passed, but
  the fixed seeds 50812 and 88516 exceeded P4's bounds, and the last case of `overload_slows_finality_and_leaves_no_lasting_effect`
  stayed below the height 6 that it otherwise just reaches. The cause was not analyzed. This was before `hold-release.md`.
- **The shared `Lock` stayed** because it saves one of seven writes per peer. The benchmark cannot resolve its gain.
- **A futex instead of epoll** for the driver was expected to make wakeups cheaper. It did not.
- **Separate reader and writer tasks** came later. Tokio's share of the samples in the network thread fell from 5.1% to 3.6%, in one
  profile each.
- **LTO** is not enabled: it is near the noise, and lengthens every release build.

## Result

`run-scenario no-faults`, alternately on the same machine. The later commits include unrelated changes.

| build | millicores | p50, ms | p99, ms |
|---|---|---|---|
| 1e4dd98 | 189, 180, 181 | 1,546, 1,541, 1,543 | 1,973, 1,970, 1,966 |
| 50583b8 (7471d5d before a rebase) | 162, 160, 166 | 1,543, 1,541, 1,536 | 1,963, 1,963, 1,968 |
| 1e4dd98, contended host | 193, 189, 195 | 1,569, 1,553, 1,559 | 2,026, 1,998, 1,990 |
| f6aeb2d, contended host | 192, 181, 176 | 1,630, 1,562, 1,590 | 2,139, 2,005, 2,115 |

The contended comparison came first. Its virtual CPUs waited for the host for 61 to 220 s per round of the old build, and 157 to
581 s per round of the new one; in the repetition they waited 2 to 6 s. One of two profiling runs at a load average above 130 on 32
cores violated P4 with a gap of 7.4 s. No run of the old build was made at that load.

The target of 120 is missed without IFMA. Not built:

| option | expected gain (computed) |
|---|---|
| Fewer batches to validators other than the next proposer | 3%, but a late proposer's block would wait for them |
| No acks and locks to peers without a seat | 1% |
| Reusing the hash to curve between signing and verifying | 1%. A slot has four pairing checks, three signatures and 62 decompressions, and none is redundant |
| One thread for the driver and the consensus connections | 3%, but a blocked driver would stop heartbeats |

## Bulk traffic

Receiving 27 MB/s costs 0.05 cores. Broadcasting it to 45 peers (1.2 GB/s) costs 0.84 cores on one worker, where it
raises the p99 of consensus messages *to that node* to 33 ms; with four workers it is 1.02 cores and 6 ms. So a node
that takes in that much should have several workers.
