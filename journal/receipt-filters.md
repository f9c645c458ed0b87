# Filters and background rebuilds of the receipt index

## Problem

An absent ID cost 4.1 dependent reads per run. With 10, 40 and 260 runs of 3 MB, that took 3.8, 17 and 102 ms cold. 21 days have about 85 runs at 5,000
transfers/s. Proofs by ID shared their queue with the backlog of every new subscription. A lost index blocked the start for 0.9 µs per receipt: 80 minutes at 3,000/s.

## Filters

| option | absent ID, p50; p99 | stored ID | lane position |
|---|--:|--:|--:|
| Interpolation search of each run | 23 to 28; 35 to 44 ms | 12 to 14; 33 to 40 ms | 13 to 15; 29 to 32 ms |
| A blocked Bloom filter in each run, read in turn | 7 to 8; 16 to 18 ms | 4 to 6; 15 to 20 ms | 5 to 6; 17 to 22 ms |
| The same, with `POSIX_FADV_WILLNEED` on all blocks first (chosen) | 1; 5 to 7 ms | 1 to 2; 6 to 10 ms | 2; 13 to 66 ms |
| Filters in memory | not built: 11 GB for the IDs of 21 days | | |

These are three alternating rounds on one store of 4 GB and 85 runs (`receipt_store cold 4000 85`), with 122 samples each for the first two options and 975 for the third.
The build had optimization level 1, and the machine a load average of 110 on 32 cores, so the tails include waits for a core. The page cache
was dropped before each look-up, but the hypervisor's cache was not. With the page cache, an absent ID takes 0.19 ms. One run with 2 GB in 260 runs had a cold p50 of 3 ms
for all three, and p99s of 4, 5 and 14 ms.

The filter follows the pages in the run's own file. A separate file could be stale after a restore, and would then deny receipts. Earlier releases ignore the
added records, so the format's version stays. Old runs are not converted: they expire within the retention period.

## Rebuilds

Without its index, that store opened in 55 ms, and the rebuild ended after 30 s. The first figure grows with the newest log file, which a start still indexes: it was 966 ms for the store of 2 GB.
Rebuilding oldest first would refuse yesterday's receipts for hours. One segment at a time from the newest would leave runs of unequal levels, which never merge. So
the parts grow 16-fold with age. A search that finds nothing fails while a part above its `from_height` is missing.

## Queues

Proofs by ID have their own threads. A test blocks those and the status threads in a read; with the shared queue, its subscriber got no backlog.
