# 100 million accounts in 14 GB

This changes the tree of [ledger-in-place.md](ledger-in-place.md). Its undo logs, roots and proofs stay.

All figures are from 4 pinned cores of a shared 32-core AMD EPYC VM with AVX-512, at a load average of 40 to 130. They are single runs unless a range is given.

## Problem

An account took 172 bytes: a 64-byte row, a 64-byte pair of hashes, 24 bytes of links, 6 of index, and margins. A second asset or lane added three allocations of about
144 bytes. 100 million accounts took 17 GB with one asset, and a load inserted them one chunk after another in 93 to 120 s.

## Options

| option | result |
|---|---|
| LMDB; RocksDB 7.8 | 370; 801 ms per block of 75,000 transfers without hashing, at 50 million rows |
| NOMT; QMDB (source read) | The first needs the node's kind in its hash, and the second commits to a log of operations. Both change the root |
| Mapped rows | A prototype started in 0.8 s, but a cold block of 15,000 transfers took 1.9 s |
| Sorted rows under a dense array of hashes, down to a fixed depth | The prototype: 8.3 GB at depth 25. Root CPU per uniform block was 305 ms at depth 24, 202 to 219 at 25 and 163 to 186 at 26 (+2.6 GB), against 188 to 193. It had no reverts, earlier versions or insertions. **Anybody can grind addresses into one bucket**, for 2^25 hashes each, and every update and proof then hashes them all. The array also doubles at once |
| **Stored nodes only above more than 2 or 3 leaves; linked lists below** | Chosen. A bucket splits when it grows, so its cost is bounded for any addresses. Rows keep their index, so the undo logs are unchanged. Update, insertion, revert and bulk load are one algorithm |

The length of a bucket, as the root's CPU time per block in ms (two runs each, before the branch-free encoding of leaves):

| | before | 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| 1 million accounts, 200,000 Zipf transfers | 63, 63 | 73, 74 | 73, 81 | 83, 88 |
| 5 million, a fifth with two assets, 15,000 transfers | 24, 23 | 23, 24 | 21, 25 | 25, 27 |
| peak memory of the latter, MB | 1,420 | 1,280 | 970 | 880 |

A length of 1 gains little over 2. So shards use 2, and 3 from 50 million accounts on, where the difference is 1.8 GB per 100 million.

## What each change gains

| change | gain |
|---|---|
| Buckets of 3 | 88 bytes of tree per account become 44 (calculated) |
| A record with several entries is its own encoding, in one allocation | about 144 bytes become 48 for two assets (calculated). With the buckets, 10 million accounts went from 2.53 to 1.49 GB |
| Lists that grow by pages, and an index that is rebuilt from stored path bits, outside the rows' lock | With 100 million accounts and 1,500 new ones per block, the slowest root took 209 ms at a median of 28 (uniform). Afterwards it took 59 ms at a median of 19 (Zipf, so the runs are not quite comparable) |
| Shards are sorted and hashed in parallel | The genesis state of 10 million accounts: 23 s of CPU before, 6.8 after |
| A key index that is partitioned first, and then built per shard inside the cache | Not measured alone. 300 million keys add about 3 s to a load; 112 million took 18 s before |

## Cost

CPU time per block in ms, three alternating runs of `ledger_benchmark`:

| accounts, transfers per block | execution before | after | root before | after |
|---|--:|--:|--:|--:|
| 1 million, 2,250 | 1.4 to 1.5 | 1.3 to 1.4 | 5.5 to 5.8 | 5.5 to 5.8 |
| 10 million with `--second-asset`, 15,000 | 14.1 | 12.2 to 14.3 | 28.3 to 28.8 | 27.8 to 31.2 |
| 1 million, 200,000 | 111 to 138 | 103 to 159 | 67 to 72 | **85 to 95** |

**The root of a very dense block costs 30% more**, which is 0.1 µs per transfer. The profile shows it in the descent from the top, which replaced the parent links.
A proof takes 26 to 31 µs instead of 16, because it hashes its bucket and because the undo log keeps hashes down to depth 14 and not 16.

## Wrong guesses

- Pages of 4,096 rows raised the peak from 14.3 to 16.6 GB: mimalloc gives an allocation of 256 KiB 320. Pages of 4,095 rows changed nothing, because the cause is the header and not
  the alignment. Pages of 252 KiB gave 13.8 GB.
- Sorting broke every tie by the whole path. With deltas, most ties are records of one account, so that hashed tens of millions of addresses singly.
