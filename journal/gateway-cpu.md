# A gateway's CPU time

## Problem

A gateway spent 17 µs on each of its own transfers, 3.4 of them on the driver thread, which so limited admission to 290,000/s. The goals were half of the first, and the end of that limit.

## Result

The table has µs per transfer from `perf`, for the only gateway of one seat at 50,000/s of the national mix with IFMA. The cells are the range of three alternating runs on a busy machine.
Every transfer is the gateway's own, and the costs of blocks and requests are included.

| threads | 0.5.0 | now | roofline | what separates them |
|---|--:|--:|--:|---|
| verifiers | 5.53 to 6.07 | 4.02 to 4.51 | 3 | four cache misses, and the hashes of the path and the key, computed twice |
| HTTP and pushes | 4.60 to 5.43 | 4.03 to 4.66 | 0.35 | about 700 requests and 7,000 pushed receipts per second; a third is the kernel's, and a quarter the frameworks' |
| driver | 3.38 to 3.42 | 2.34 to 2.60 | 0.15 | consensus and thread switches have about 0.7; the rest is spread over some 20 look-ups and copies |
| look-ups | 0.64 to 0.81 | 0.46 to 0.51 | 0.06 | building the index, and copying the receipt |
| **those together** | **14.5 to 15.0** | **10.9 to 12.3** | | |
| ledger | 2.66 to 2.92 | 3.09 to 3.44 | 0.9 | see [ledger-scaling.md](ledger-scaling.md) |
| network and decoders | 0.86 to 0.94 | 1.19 to 1.34 | 0.2 | [short paths](compact-batches.md) |
| receipt store | 0.62 to 0.74 | 0.63 to 0.83 | 0.15 | the kernel has about half, which hides the faster sort |
| all | 18.9 to 19.8 | 16.1 to 18.1 | | |

**The first goal is missed.** The signatures and the HTTP threads are two thirds of what remains, and neither is in the mempool.

`mempool_benchmark 500000 2000000` has 100,000 own transfers per second among 500,000. Its driver stages took 2.25 to 2.26 µs per own transfer before, and 1.45 to 1.54 after.
With a third argument of 1, all 500,000 are the gateway's own, and the driver needs 0.59 to 0.70 cores. **Its limit is thus 720,000 to 850,000/s**, and still exists. The other threads of 8 cores would be full at about 600,000/s.

## Each change alone

These are the symbols' shares in single profiles of that cluster.

| change | µs before | after |
|---|--:|--:|
| Reservations in a table with linear probing and 128-bit keys | 0.8 | 0.4 |
| No second look-up in the replay window unless a block has become final; no clones for a batch | 0.4 | 0.2 |
| The job warms a submission's accounts and keys together | 0.9 | 0.7 |
| One index entry per recent receipt, and look-ups that are warmed together | 0.8 to 0.9 | 0.4 to 0.5 |
| The receipt index sorted and merged by distribution | 0.19 to 0.25 | 0.10 |

`hashbrown` had been warmed before, without much effect. It branches on its control bytes, and a mispredicted branch ends the overlap of cache misses.

## What lost

| option | reason |
|---|---|
| The first look-up in the replay window in the job | It saved 0.1 µs, but a repeated transaction then took a job and counted as unverified load. It also made "executed" a result without a verified signature, which a later check could have turned into "new". |
| Reservations in shards on the verifier threads | It would remove the limit, but save no CPU time. The release of reservations at a finalization would race with the jobs. Not built. |
| One buffer for a submission's transactions | One waiting transaction would keep 400 kB. Not built. |
| Direct I/O for the receipt log | On 80 machines, allocating its page cache took 0.47 µs per transfer. But a terminal that reconnects would then read from the disk. Not built. |

## Other nodes' transfers, and validators

On 80 machines at 250,000/s, a gateway used 2.8 of 8 cores. The ledger had 3.3 µs per transfer of the chain, the receipt store 1.1, the decoding of receipts 0.6, and the decoding of batches 0.6.
Most of the time of decoding receipts is the first touch of memory while the heap grows.

A validator's network, decoder and driver threads had 0.42, 0.42 and 0.36 µs. No symbol in them exceeded 0.09 µs, and the largest were thread switches and the batch digest. They are unchanged.
