# Telling a torn write from corruption

## Problem

A node must recover alone from an unsynced tail that is cut anywhere or has holes, and must refuse to sign if a synced
record is damaged. Both look like a bad checksum. Restart time must not grow with the chain.

## Options (reasoned, not measured)

| Option | Flaw |
|---|---|
| Truncate at the first bad record | Silently drops synced votes' blocks after one flipped bit. |
| Corruption if a valid record follows | Unsynced 4 KiB blocks reach the disk in any order, so a power loss would need an operator. |
| Each record holds the synced length at its time | Nothing vouches for the last sync, which holds the latest vote's block. |
| Sync the data, then a commit marker | Two fsyncs before each vote. |
| Overwrite a synced length in the file header after each fsync, and do not sync it | After a power loss it can lag by one sync. |

The last was chosen. It is exact after a process crash, costs one more dirty page per fsync, and lets every file open
without reading its synced part. Recovery syncs its truncation before the next append: otherwise intact records behind
a hole could reappear. Checksums cover the offset, so zeros and misplaced records are invalid.

## Layouts

- Copying unfinalized blocks into each new segment would make segments independent, but rewrites up to 60 MB at
  capacity. A segment's header holds their locations instead, and pruning accounts for them.
- Headers have a fixed size, so the history's offsets are a formula and it has no index that could disagree with it.
- A file per term would need two fsyncs for each of 20,000 backfilled terms, and a file per kind of record could lose
  different suffixes. One log with repairable indexes has neither problem.

## Measurements

`cargo run --release -p tilbury-storage --example measure_storage`, ext4 on a virtual disk shared with other jobs, warm
page cache. Ranges are over two runs.

| Operation | p50 | max |
|---|--:|--:|
| signer file write | 0.9-1.6 ms | 13 ms |
| append and sync a block of 416 kB | 1.2-1.4 ms | 4 ms |
| append and sync a block of 20 MB | 28-92 ms | 135 ms |
| open a block log of 84 MB (one segment), of 971 MB | 49-53 ms, 17-27 ms | |
| ancestry proof among 100,000 and 1,000,000 headers (one run) | 41 µs, 48 µs | |
| term record among 2,000 and 20,000 terms (one run) | 31 µs, 22 µs | |
| open the history or the term archive at either size (one run) | 1-10 ms | |

The spread at 20 MB is outside the log: a plain `write` of 20 MB took 69 ms at p50 in the same minutes, and its fsync
10 ms. At capacity the node should append a block while it executes it.
