# The ledger with 100 million accounts

## Problem

On 80 machines, the ledger's threads took 3.6 µs per transfer, and a block of 187,500 took 335 ms to execute on 4 cores ([full size](full-size-delivery.md)). On 8 cores, 350,000 took 450 to 560 ms.
The [previous gains](ledger-scaling.md) had not shown there. They were measured with 10 million accounts, in equal parts and on idle cores.

`ledger_benchmark` now splits a block as a node does, and can verify signatures beside it. With 100 million accounts, it took 3.2 to 4.0 µs, so it reproduces the full size:

```sh
MIMALLOC_PURGE_DELAY=-1 taskset -c 0-3 ledger_benchmark --national-terminals 30000 --scalar --skip-snapshot --prefault-mib 1536 \
    --accounts 100000000 --transfers 187500 --parts 9 --verifier-threads 2 --blocks 24
```

All figures are from virtual machines with AMD EPYC, and without AVX-512 unless they say so. The busy one was a Zen 5 at 3.3 GHz. The hash of the last block was the same in every build.

## What the machine can do

The guest has huge pages, and the host apparently has not. These are ns per access of a C loop on a busy host, at random offsets:

| | in 64 MiB | in 1 GiB | in 12 GiB |
|---|--:|--:|--:|
| a load that depends on the previous one | 167 | 278 | 336 |
| independent loads | 12 | 11 to 15 | 26 to 30 |
| the same with prefetch instructions | 4 | 6 to 7 | 26 |
| four lines of one page: loads; prefetches | | 32; 18 | 58; 34 |
| 64 loads, then 64 compressions of SHA-256, which alone take 29 | 42 | 42 to 49 | 63 |
| one prefetch between any two compressions | 29 | 44 | **95** |
| eight prefetches between any eight | | 32 | 50 |

**So a page costs 26 ns, however it is loaded, and arithmetic hides little of that.** A prefetch that misses the TLB seems to stay in the instruction window until its page walk ends. The previous entry's guess, that prefetching
would overlap the misses with hashing, was wrong for large states. Prefetching pays for further lines of a page, and for what another core has written.

`sha256rnds2` starts every 0.6 ns, so a compression takes at least 19.5 ns. **A virtual core is also slower on a busy host**, probably because it is one thread of a physical core: the same signature benchmark took 2.6 µs on an idle
machine and 4.2 on a busy one. The machines show no performance counters, so this is inferred.

## Changes

1. **SHA-256 in place.** A list pads its messages as it stores them, and a lane takes the next message when it ends, so nothing is sorted. Nodes are hashed from where they are.
2. **A pool without spinning**, in `tilbury-parallel`. Rayon's workers call `sched_yield`, and its scope waits until a worker has run each spawned job. The new caller waits only for helpers that have started.
3. **The tree in groups** of 48 subtrees. A whole shard touched more pages than the TLB holds, so hashing a node missed it a second time.
4. **Four barriers per part instead of about 13**, one probe per look-up, replay buckets that start with their predecessors' size, and a direct-mapped cache that finds the busy accounts of a run before their paths are hashed.
5. **A pipeline instead of the barriers.** The workers read only the parent's state, so they prepare later runs while the calling thread executes one, and hash the receipts of earlier ones. New keys are in a table of the block,
   and enter the index once, beside the state root. Dropping an open block then has nothing to revert.
6. **A shorter sequential loop.** It prefetches the lists that it reads and appends, and encodes a leg's receipt without building it.
7. **Indices and handles from the workers.** They need no order, because every copy of an account has the parent's content. So the workers assign them under a mutex.

## What each change gains

The command above, on a machine that ran nothing else. Each cell has the median block's ms in three runs, and each row includes the rows above it. The six builds of a run shared that machine, each on four cores of its own.

| changes | CPU time | elapsed: execution | state root | the last part, which a vote waits for |
|---|--:|--:|--:|--:|
| none | 635; 598; 565 | 217; 190; 188 | 129; 124; 115 | 7.7; 7.6; 6.8 |
| 1 | 611; 600; 480 | 217; 214; 167 | 119; 116; 92 | 7.5; 7.2; 5.7 |
| 2 | 551; 598; 475 | 198; 223; 171 | 109; 117; 93 | 6.6; 7.9; 6.0 |
| 3, before its short prefetching loops | 634; 544; 549 | 230; 187; 196 | 130; 108; 107 | 8.2; 6.7; 6.8 |
| 4 to 6 | 537; 495; 446 | 137; 126; 115 | 145; 133; 122 | 5.2; 4.7; 4.1 |
| **7** | **607; 516; 511** | **144; 126; 126** | **170; 143; 139** | **5.8; 4.8; 4.5** |

**These runs vary by 15%, which hides the gains of changes 1, 2 and 3 alone.** The root includes the indexing of keys from change 5 on. Closer comparisons:

| comparison | CPU time | elapsed: execution | state root |
|---|--:|--:|--:|
| none, then 1 to 4, alternating | 591; 537; 519, then 442; 469; 515 | 197; 181; 173, then 144; 158; 157 | 124; 105; 106, then 95; 97; 113 |
| 1 to 4, and 1 to 6 beside it | 487; 456; 462, and 463; 441; 437 | 153; 149; 154, and 123; 114; 110 | 110; 99; 101, and 122; 119; 120 |
| 1 to 6, then 7, alternating on a saturated machine with 10 million accounts | 428; 414; 416; 426, then 432; 363; 437; 438 | | |

So the execution takes a third less time, and the CPU time is 4 to 14% lower in the first table. **The aim of half the CPU time is missed.**

**Change 7 gains nothing on four cores, and may cost 3 to 15% of the CPU time.** In the first table, its root was as much slower as its execution, although the root's work is the same and took the same time in the last comparison.
So most of that difference is probably noise. It stays for the larger machines.

| 10 million accounts, elapsed ms of the execution | none | 1 to 4 | 1 to 6 | 7 |
|---|--:|--:|--:|--:|
| 750,000 at once, on one core | 724; 724; 792 | | 648; 661; 671 | 709; 811; 672 |
| the same on 8 cores | 370; 337; 354 | 279; 286; 367 | 287; 296; 302, and 319; 271; 292 | 316; 209; 193 |
| 375,000 in 9 parts, on 8 cores with 4 verifying threads | 332; 320; 320 | 287; 280; 265 | 195; 225; 207, and 201; 172; 168 | 263; 201; 157 |

The last column and the second triples are from one machine, on which other runs loaded 100 million accounts meanwhile. The rest is from another.
Eight cores are 2.2, 3.9 and 3.5 times as fast as one, against the goal of 2.5. Without change 7, they were 2.2 to 2.3 times as fast, because the calling thread was busy all the time.
What is still sequential takes 0.26 to 0.4 µs per transfer: the rules of each transaction, with its balances, its appended keys and its receipt.

On 80 machines, changes 1 to 6 took one execution of 187,500 from 335 to 212 ms, in one run each. The ledger's CPU time stayed at 3.5 µs there, on slower hosts on which the signatures' rose from 3.4 to 4.0.
Other changes were in that build too.

## Where a transfer goes

A block of 187,500 changes 132,000 accounts. A transfer needs 27.4 compressions: 19.4 for the state root, 5 for its receipt and their tree, and 3 for paths, keys and their lists. It writes about 1 KB, by estimate.
The columns are µs per transfer in one profile each on a busy host, the second with changes 1 to 6. The limits count 19.5 ns per compression and 26 ns per page.

| stage | before | after | limit | what separates them |
|---|--:|--:|--:|---|
| SHA-256 of lists and nodes | 0.91 | 0.77 | 0.53 | A compression takes 25 to 28 ns on a shared core. |
| the tree, without hashing | 0.69 | 0.54 | 0.16 | About nine pages per account, and then branches and index arithmetic for 11 nodes. |
| finding and copying accounts | 0.23 | 0.22 | 0.04 | A busy account is copied once per run. |
| looking up and indexing keys and IDs | 0.57 | 0.29 | 0.06 | Long probes in tables that are up to 80% full, and their rebuilds. Both buy memory. |
| the allocator | 0.36 | 0.35 | 0 | See below. The profile includes the benchmark's own decoding. |
| the kernel | 0.22 | 0.06 | 0 | Wakeups, and the first touch of memory. |
| the rest: decoding legs, the rules, receipts | 1.00 | 0.67 | 0.25, estimated | Unpredictable branches, and lines that another core has written. |
| **the ledger** | **3.98** | **2.89** | **1.04** | |

## A whole validator

`measure-validator --duration-s 13`: 100,000/s of the national mix, with 6 seats on 3 cores each and 10 million accounts, on a machine that ran nothing else. These are µs per transfer in six alternating pairs of runs.

| | 0.5.0 | this release | ratio |
|---|--:|--:|--:|
| without AVX-512 | 19.9; 18.7; 18.9; 20.7; 19.6; 19.7 | 8.7; 9.0; 8.6; 8.6; 8.4; 8.8 | **44%; 48%; 46%; 42%; 43%; 45%** |
| of it signatures | 14.3 to 15.7 | 3.9 to 4.2 | |
| the ledger | 3.1 to 4.0 | 2.7 to 2.9 | |
| network and driver | 1.3 to 1.4 | 1.6 to 1.8 | |
| received bytes | 171 to 172 | 137 to 138 | |

Half of those runs had `--keep-avx512`, and cost the same. So that machine had no IFMA, and they are no measurement of the goal of 70%.
**With IFMA, that goal is still missed.** Three seats at 35,000/s with 1 million accounts, on four cores of a saturated machine, took 8.6, 8.4 and 8.5 µs against 8.7, 9.5 and 8.8: 98%, 88% and 96%.
Signatures fell from 4.3 to 2.8, the network rose from 1.8 to 2.5, and the ledger took 2.8 to 3.0 against 2.5 to 3.0. At that rate, parts are small and costs per block weigh more. The goal's 100,000/s was not run with IFMA.

## What lost

| option | figure |
|---|---|
| [Our own AVX-512 kernel](patches/sha256-in-avx-512.patch), which would also remove commonware | 563 ns per transfer against 499 and about 100 of copies, with 10 million accounts. That is within the noise, so the library stays. |
| Inlining the two-lane compression into its loop | LLVM kept a state on the stack: 45 instead of 25 ns per block. That build was no faster than the old kernel, and only its disassembly showed why. |
| Compressing the first blocks of three nodes with the second blocks of three others | 42 to 49 ns per node in a prototype, but 52 to 58 with references and a remainder. Four plain lanes take 44 to 56. |
| Prefetching the next nodes and their schedules inside the kernel | Nothing. It is in that patch. |
| Prefetching each child where the descent finds it | 349 ns per transfer, against 268 when a short loop prefetches a depth's addresses. One profile each. |
| Runs of 1,024 or 2,048 transfers instead of 4,096 | Nothing, also not for the allocator. |
| Pinning each worker to a core | Elapsed ms of a block with changes 1 to 4: 247; 239; 259 against 242; 259; 278 on 4 cores, and 339; 315; 311 against 325; 331; 313 on 8. It helps the root and delays the parts. |

**A mistake that a second reading found:** the block's one table of accounts first used the shards' hash, which omits the shard's byte. A colliding address would have cost 2^32 hashes instead of 2^40, and a block of them quadratic time. It now uses 64 bits.

## Signatures

A validator took 3.4 µs per transfer at full size, which is 4.3 per signature. With AVX2, hints and national senders, a busy machine needs 5.2 µs in groups of 512, 4.2 in groups of 2,048, and 3.6 in groups of 8,192.

| what separates 4.3 µs from the limit of 1.6 to 2.2 | µs per signature | source |
|---|--:|---|
| a core of a busy host instead of an idle one | 1.4 | 4.2 against 2.6 µs in groups of 2,048, applied to the usual group of 4,700 |
| the fee check, duplicates and the kernel | 0.35 | 8% of the verifier threads' samples in a validator's profile at 400,000/s |
| square roots of the batches that it relays, which have no hints | 0.25 | 6% of those samples, if the fourth largest outlined field function is the squaring |
| groups of 4,700 instead of 8,192, and smaller ones before the slot | 0.2 | interpolated. Larger ones would exceed 35 ms, for which a proposal can wait. |

Three quarters of the samples are field multiplications, which are [within 20% of their limit](signature-back-ends.md#the-roofline). So no arithmetic has changed.

One defect was in the scheduler: **a pinned block was verified in groups of 512**, so a node that fell behind paid 30 to 45% more per signature just when it lacked CPU time. A job now takes half of a thread's share of what waits.
Its gain on a cluster was not measured alone.

## The steady state

1,200 blocks at 100,000/s with 10 million accounts fill the key table, whose timed IDs last ten minutes. The last 240 took 2.97 µs per transfer on two busy cores (p99 3.3), with changes 1 to 4.
The peak memory was 4.9 GB, of which the accounts are about 1.5. That is one run.

## What remains

- The state root is about half of the CPU time, and its hashing and page walks alone are half of that. A node's hashes and links are on different pages. Storing them together would save about 60 ns, calculated.
- The allocator takes 0.3 µs. An account with several assets is one allocation per run that names it, which another thread frees. A search for over 80 KiB in a heap of 15 GB takes about 20 µs.
- A child's first part waits for its parent's state root, although it needs only the rows. Hashing the tree on the workers during that part would fill the cores that the sequential loop leaves idle.
- On more than four cores, the sequential loop bounds the execution.
