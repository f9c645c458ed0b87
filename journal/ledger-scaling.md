# The ledger's serial loop and its hashing

## Problem

In 0.5.0 the state root scaled with the cores, and the execution did not. Wall ms per block of the national mix, on an AMD EPYC (Zen 4):

| cores | 187,500: execution | root | 750,000: execution | its serial part | root |
|--:|--:|--:|--:|--:|--:|
| 1 | 283 | 163 | 1,252 | 738 | 494 |
| 4 | 198 to 257 | 55 to 65 | 832 to 1,216 | 684 to 954 | 138 to 177 |
| 8 | 167 | 29 | 868 | 789 | 90 |

Replay checks, key look-ups, the growth of the indices, balances and all work on legs ran on one thread. And a transfer needs about 30 compressions of SHA-256, each of which took 38 ns without AVX-512, against 18 ns with it.

## Changes

These are the first changes, and [the second round](#the-second-round) has the later ones. Every change leaves the hash of the last block of `ledger_benchmark --national-terminals 2000` as it was, with and without `--parts` and `--scalar`.

**Look-ups before the loop.** Preparation lists every replay key and table entry that a transaction can look up. Worker threads resolve them, so the loop reads one bit per look-up. New entries are indexed afterwards,
in parallel. On 4 cores, an execution of 187,500 fell from 198 to 257 ms to 153, and one of 750,000 to 615 to 793 ms. It saves no CPU time.

**Hashing during the loop.** After each run of 4,096 transfers, the loop hands a copy of its receipts to the worker threads, which hash them and free the run. A copy costs less than storing the receipts in segments would,
because gateways read them by index. The indices that the loop reads are gathered in parallel beforehand, and an account with several assets is searched once per change instead of twice.
**Their gain is not established.** Three alternating runs on 4 cores of a saturated machine took 126, 155 and 104 ms before, and 135, 98 and 116 ms after.

**Three messages at once on the SHA extensions.** `commonware-cryptography` interleaves only messages of 64 or 72 bytes, and our nodes have 65. So `tilbury-sha256` has a kernel of its own, in safe intrinsics, with one `unsafe` call
after the detection of the CPU. Its tests compare every length up to 260 bytes with `sha2`. The best of 3,000 runs on an Intel Xeon, in ns per message:

| bytes | `sha2` | 2 messages | **3** | 4 |
|--:|--:|--:|--:|--:|
| 33 | 75 | 58 | 44 | 42 |
| 65 | 111 | 72 | 69 | 69 |
| 162 | 152 | 114 | 103 | 100 |

On an idle AMD EPYC, a separate prototype of the same design took 30 ns instead of 60 for 33 bytes, and 56 instead of 92 for 65 bytes. The gain of a whole node was not measured alone.

## What was not worth doing

- **Reusing buffers.** Page faults were under 1% of the benchmark's profile, with `MIMALLOC_PURGE_DELAY=-1`, and the allocator about 4%.
- **The receipt prefix.** It looked like a hash in the serial loop, but is an XOR. The hashes in that thread's profile were the benchmark's own generator.
- **Nested parallel steps**, such as indexing while hashing. A worker that waits for another spins, which is what [failed before](bugs/threads-lost-their-share-of-a-saturated-machine.md) on saturated cores. It was not tried.

## The second round

After those changes, the ledger cost as much as the signatures at full size: 3.1 µs per transfer each. Timers around each parallel phase then showed, in ns per transfer of a block of 750,000 on 4 cores, a serial loop of 449,
and **about 200 more on the same thread that no phase accounted for**. It was the copying of receipts and leaves into large lists. Large allocations get the fresh pages of a growing heap, and a virtual machine takes about 2 ns per byte to touch those.
So the verdict above on page faults was wrong: they were few, but all on the serial thread.

| change | its gain alone, on a busy Zen 5 |
|---|---|
| Receipts stay in their runs, which move to the thread that hashes them. The loop finds lists, buckets and key counts by index or hash, not in ordered maps, and reads a balance once less. | The loop: 449 to 352 ns. The whole thread: 680 to 485. One run each. |
| The workers extend the receipt tree while the loop runs. | 167 ns after the loop became 0. The loop did not wait for them. |
| The calling thread takes tasks from the same queue as the workers, from 2,048 transfers on instead of 8,192, and with one thread per core instead of at most 8. | Not measured alone. It is the only change that is specific to the small parts in the table below. |
| The second block of a 65-byte node has one variable byte, so its 256 message schedules are precomputed. | 49.7 to 43.1 ns per node. The state root: 982 to 916, and 926 to 825 ns per transfer. Nothing with AVX-512. |

| what lost | figure |
|---|---|
| [Hashing each distinct address of a run once](patches/distinct-addresses-per-run.patch) | Preparation and loading took 579 and 508 ns, against 563 and 523. The hash map costs what the paths did. |
| Reading a run's lists once before the loop, to warm the cache | The loop took 351 and 383 ns, against 325 and 384. |
| [Encoding the receipts of legs on the workers](patches/leg-receipts-on-workers.patch) | The loop took 354 and 374 ns, against 309 and 361. That build also had a new rule for keys, so repeat this on an idle machine. |
| A pool of reused buffers | Not built. The allocator keeps freed memory for 20 s, and the faults that remain are probably the state's own growth, which a pool would only move to other allocations. |

### Scaling

`taskset -c CORES ledger_benchmark --national-terminals 2000 --scalar --skip-snapshot --transfers 750000 --blocks 9`, with `MIMALLOC_PURGE_DELAY=-1`, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Up to three configurations ran at once on different cores. Each cell has the median block's ms in three alternating runs. The last block's hash was the same before and after in every run.

| cores | execution: before | after | state root: before | after |
|--:|--:|--:|--:|--:|
| 1 | 1,044; 852; 836 | 798; 764; 932 | 507; 531; 524 | 481; 470; 547 |
| 4 | 520; 415; 429 | 347; 346; 438 | 192; 194; 170 | 156; 152; 190 |
| 8 | 578; 347; 346 | 317; 316; 288 | 130; 131; 121 | 112; 109; 105 |
| 16 | 357; 367; 363 | 289; 322; 349 | 134; 140; 127 | 88; 91; 93 |

Eight cores execute 2.51, 2.42 and 3.24 times as fast as one, against a goal of 2.5, **so there is no margin**. Before, it was 1.81, 2.46 and 2.41. With the root, it is 2.9, 2.9 and 3.7.
The ratio hardly rose, because one core gains from the same changes. Sixteen cores help only the root.

| on 4 cores, in ms | 30,000 in 6 parts: before | after | 187,500 in 12 parts: before | after |
|---|--:|--:|--:|--:|
| the last part, which a vote waits for | 6.2; 6.3; 5.8 | 3.6; 3.7; 3.5 | 13.1; 13.5; 12.2 | 8.5; 9.9; 12.5 |
| all parts and the root | 59; 65; 57 | 38; 37; 38 | 269; 272; 251 | 181; 194; 210 |
| their CPU time | 94; 100; 88 | 100; 100; 98 | 559; 591; 547 | 479; 528; 564 |

So small parts pay about 6% more CPU time for their threads, which is 0.01 cores at that rate.

### Where a transfer goes

CPU µs per transfer without AVX-512, in blocks of 75,000 in 6 parts with 10 million accounts, on 2 cores of a busy Zen 5. Each cell is the mean of two runs. "After" also had the patch of distinct addresses.
The limits are calculated from 17 ns per compression of SHA-256 and 20 ns per independent cache miss. The first and the last row are from a validator's profile at 67,000/s with 3 seats, before these changes.

| stage | before | after | limit | what separates them |
|---|--:|--:|--:|---|
| signatures, with the fee check | 3.8 | not measured | 1.3 to 1.8 | A third had no hints in that run. Groups of 8,192 cost 14% less than those of 2,048, but delay a vote. [Karatsuba's method](signature-back-ends.md#options) gained nothing. |
| decoding, IDs, digest | 0.26 | 0.26 | 0.09 | A batch's digest is one stream, so it cannot be interleaved. |
| preparation; loading accounts | 0.32; 0.23 | 0.32; 0.22 | 0.09 | Decoding legs, sorting by shard, and one allocation per account with several assets. |
| look-ups of keys and IDs; indexing them | 0.28; 0.29 | 0.26; 0.28 | 0.07 | Tables that are 80% full need long probes, and a growing shard is rebuilt about four times. Both buy memory. |
| the serial loop; receipts and their tree | 0.60 | 0.60 | 0.29 | Cache misses on what other cores wrote. Safe Rust has no prefetch instruction, so they do not overlap the arithmetic. |
| state root | 0.97 | 0.85 | 0.41 | A compression takes 22 to 30 ns, and hashing alternates with cache misses instead of hiding them. |
| between the phases | 0.20 | 0.08 | 0 | |
| **the ledger, without decoding** | **2.90** | **2.60** | **0.86** | |
| network, driver, storage | 1.2 | not measured | 0.15 | Much of it is per block. |

`measure-validator` with 3 seats, a gateway and the load on 4 cores of that busy machine, in µs per transfer and alternating runs:

| | 0.5.0 | before | after | after, of 0.5.0 |
|---|--:|--:|--:|--:|
| AVX-512 hidden, 35,000/s | 18.6; 17.6 | 10.7; 12.5 | 9.9; 11.2 | 53%; 64% |
| of it the ledger | 4.3; 3.9 | 4.0; 4.5 | 3.3; 4.2 | |
| IFMA, 60,000/s | 7.8; 8.5; 8.7 | | 7.0; 7.6; 7.3 | 90%; 90%; 84% |
| of it the ledger | 2.8; 3.2; 3.3 | | 3.1; 3.5; 3.3 | |

The goals of 50% and 70% are for 100,000/s, which these cores cannot carry. These runs miss both. Each seat relays a third of the batches and verifies those without hints, and costs per block weigh more at a low rate.
With AVX-512, the ledger still costs 0 to 11% more than in 0.5.0, which executed a block in one piece.

## What remains

No stage of the ledger is over a third of it, and most are three to four times their limit. The largest common cause is that cache misses and arithmetic alternate. Prefetch instructions would need `unsafe` in this crate, or `std::hint::prefetch_read` once it is stable.
The serial loop is about 0.35 µs per transfer, and bounds the execution at about 2.8 million transfers/s with any number of cores.
