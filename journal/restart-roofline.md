# The roofline of a restart, and of the state root

This continues [restart-deltas.md](restart-deltas.md) and [account-memory.md](account-memory.md), on 4 cores of the same VM. Its load average was 10 to 170,
and the CPU time of one binary varied by a factor of 2 within a minute.

## Restart

With 100 million accounts a restart took 31 to 34 s, with two nodes on the same 4 cores. The target is 15 s.

| resource | measured | for 100 million accounts |
|---|---|---|
| SHA-256 | 32 ns per message of two blocks | 5.9 blocks per account: 9.4 s of CPU, or 2.4 s |
| Disk | 0.9 GB/s for one direct reader; the prototype reached 2.1 | 6.9 GB: 3.3 to 7.7 s |
| First touch of huge pages, 4 threads | 0.015 s/GiB directly after they were freed; **0.7 s/GiB** 8 s later, when free page reporting has returned them to the host | 13 GiB: 0.2 or **9 s** |

So on this VM page faults dominate, and the page cache of a buffered read adds half as many again.

| option | result |
|---|---|
| Stored hashes with a checksum | Not built. They add about 3 GB, which takes 1.5 to 3.3 s to read and saves 2.4, and deltas outdate most of them |
| An own AVX-512 kernel ([patch](patches/own-sha256-kernel.patch)) | 26 to 27 ns against the library's 32. That is 2% of a load, and does not justify `unsafe` and own cryptography |
| **Direct reads, with two threads per core** | From an empty page cache: 16.8, 11.2 and 17.2 s against 20.5, 13.4 and 30.1 (alternating, 31 deltas). That build also had the descent that lost below |
| **Counting sorts for the key index** | Placing 37.5 million slots took 0.25 s of CPU instead of 0.77 (one profile each) |
| **A snapshot at the first block of a large genesis state** | Before, a restart in the first 1,000 blocks loaded the allocations, for 49 s, and executed every block |
| **Holds: sorted insertion into the expiry queues, and parallel paths of a delta's changes** | Not measured |

`run-scenario accounts-restarts`, one run each:

| accounts | a killed gateway is caught up | all nodes restart, until a new final block | memory of a validator |
|---|--:|--:|--:|
| 100 million | 13.0 s, from its log | the run was ended for lack of disk space | not recorded |
| 40 million | 8.6 s | 5.6 s | 6,408 MiB |

In the first run the load average was 120, and the verified rate had fallen to half of the offered one before the kill. Both restarts follow the kill at once, so they can reuse
pages that the host still maps. **A start on cold pages can exceed 15 s on this VM.**

## State root

A block has 200,000 transfers among 1 million accounts. The binaries ran at once on one core, so that they had the same noise. Figures are CPU time relative to e9de842, on three cores.

| variant | root | 1,000 proofs |
|---|--:|--:|
| Before, in two rounds | 1.16 to 1.45 | 1.45 to 2.08 |
| A branch-free descent per key, a build without recursion, a sequential prefetch of dense shards, and hashes logged to depth 15 (8c7549f4) | 1.19 to 1.53 | 0.91 to 1.03 |
| The same with buckets of one leaf | 1.12 to 1.32 | 1.03 to 1.22 |
| **The earlier descent, depth 15, and buckets of one leaf below 4 million accounts, whose links an update skips** | 0.92 to 1.30 | 0.82 to 0.87 |

The guess that mispredicted branches dominate was wrong: cache misses and hashing do. **The root alone is still slower than e9de842's.** Execution and root together take 0.82 to 0.92 of its time.

With `--keys 100000000 --transfers 37500 --keyed-legs 1 --key-lifetime-s 1000 --blocks 300`, the slowest block took 124 ms, at a median of 49 (one run, without an expiry).

## A backup over the data directory

The copy shortens the segment that was active at the backup, and leaves its index and the later segments. Validators started, and stopped at the first read of a missing block; those of e9de842 do too.
Treating that segment as lost would stop every node whose snapshots precede it. So the log continues from the old copy, as after a correct restore, and the later segments are moved and not deleted.
Four validators that were all restored this way resumed in each of three rounds.
