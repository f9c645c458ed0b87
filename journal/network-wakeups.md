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

## Bulk traffic

Receiving 27 MB/s costs 0.05 cores. Broadcasting it to 45 peers (1.2 GB/s) costs 0.84 cores on one worker, where it
raises the p99 of consensus messages *to that node* to 33 ms; with four workers it is 1.02 cores and 6 ms. So a node
that takes in that much should have several workers.
