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

Every change leaves the hash of the last block of `ledger_benchmark --national-terminals 2000` as it was, with and without `--parts` and `--scalar`.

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

## What remains

The aim that 8 cores execute a block of 750,000 at least 2.5 times as fast as one was not measured. The limit of 8 worker threads stays, because no run with more has shown a gain yet.

The profile of the loop is flat. Its largest items are cache misses on accounts that other cores have loaded, the key table's ordered maps, and encoding the receipts of legs. Preparation could overlap the loop too,
but the look-ups of all runs are resolved together, so that needs an index step between the runs. Hashing is still the largest single cost without AVX-512.
