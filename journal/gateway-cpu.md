# A gateway's CPU time

## Problem

A gateway spent 17 µs on each of its own transfers, 3.4 of them on the driver thread, which so limited admission to 290,000/s. The goals were half of the first, and the end of that limit.

## Result

The table has µs per transfer from `perf`, for the only gateway of one seat at 50,000/s of the national mix with IFMA. The cells are the range of three alternating runs on a busy machine.
Every transfer is the gateway's own, and the costs of blocks and requests are included.

| threads | 0.5.0 | now | roofline | what separates them |
|---|--:|--:|--:|---|
TABLE

**The first goal is missed.** The signatures and the HTTP threads are two thirds of what remains, and neither is in the mempool.

`mempool_benchmark 500000 2000000` has 100,000 own transfers per second among 500,000. Its driver stages took 2.25 to 2.26 µs per own transfer before, and 1.45 to 1.54 after.
With a third argument of 1, all 500,000 are the gateway's own, and the driver needs 0.59 to 0.70 cores. **Its limit is thus 720,000 to 850,000/s**, and still exists. The other threads of 8 cores are full before that.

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
