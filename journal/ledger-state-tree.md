# Ledger: the in-memory state tree

The accounts have since moved to [a tree that is updated in place](ledger-in-place.md).

## Problem

One structure has to serve execution on forks, the state root of every unfinalized block, proofs against the state after
the finalized block's parent, and snapshots that are written while the chain continues. It holds 10 million accounts in
under 2 GB, and a block changes up to about 95,000 of them (estimated).

## Options

| Option | Status |
|---|---|
| Key-value store | Not built. The library survey measured 15 ms per commit and 40 ms of reads for 4,500 updates. |
| One mutable tree with an undo log or an overlay per block | Not built. It copies the least, but forks, proofs, snapshots and readers on other threads would each need their own mechanism. |
| Persistent tree with shared nodes | Chosen. All four are a pointer copy. |

A header commits to the state after its parent, so a block never executes before its parent's tree is complete. The tree
therefore needs no overlay. Execution writes to a per-block cache, and the tree is updated after the vote.

A branch holds four binary levels, and a bucket up to 32 leaves. An account with one asset and one lane takes 96 bytes,
including one cached inner hash. Any other account adds a heap record. The staking tables reuse the same tree, so
per-block hashing does not depend on the number of past keys, terms or candidates.

## Measurements

`cargo run --release -p tilbury-ledger --example ledger_benchmark`, 10 million accounts, Zipf senders and recipients, four
pinned cores. The VM was shared, at a load average of 15 to 177 on 32 cores. Versions in one table ran at the same time,
and the figures are mean CPU milliseconds per block. Differences below 20% are noise.

Load average 124:

| Version | 2,250: execute / root / finalize | 105,000: execute / root | Peak RSS at 105,000 |
|---|---|---|---|
| first version, glibc | 4.5 / 22.6 / 8.9 | 190 / 480 | 2.69 GB |
| + mimalloc | 3.8 / 21.4 / 4.9 | 185 / 416 | 2.33 GB |
| + level-by-level prefetch | 3.1 / 18.4 / 5.2 | 154 / 372 | 2.33 GB |
| + index-only address table | 2.5 / 17.4 / 5.1 | 148 / 375 | 2.33 GB |

Load average 72:

| Version | 2,250: execute / root / finalize | 105,000: execute / root |
|---|---|---|
| mimalloc | 5.3 / 27.9 / 6.2 | 257 / 524 |
| + prefetch of one branch's children (dropped) | 5.1 / 22.6 / 6.1 | 214 / 389 |
| + level-by-level prefetch instead | 3.1 / 18.7 / 5.1 | 174 / 337 |
| + index-only address table | 3.3 / 21.1 / 6.5 | 182 / 418 |

The address table's gain is within the noise end to end. In profiles, its function fell from 4.8% to 1.8% of all samples.

## Wrong guesses

- **Hashing was expected to dominate**, at about 76 ms per large block. It was 13% of the first profile. A dependent
  cache miss costs 295 ns on this VM with huge pages and 480 ns without; an independent one costs 9 and 32 ns. Copying a
  branch updates 15 reference counts, and freeing it does so again, each a serial miss. Hence the prefetch passes.
  SHA-256 is now 20 to 26% of a flat profile.
- **The allocator looked like a detail.** With glibc, memory that one thread allocated and another freed returns to the
  first thread's arena. After a parallel load and 1,500 blocks of 2,250 transfers, RSS was 2.06 GB with glibc and 1.33 GB
  with mimalloc. A serial load on the executing thread stayed at 1.13 GB with glibc over 200 blocks, but a node loads
  snapshots on other threads. So the binary needs mimalloc.
- **The first snapshot reader compared the root only at the end.** The leaf count was authenticated, but a peer could
  send that many oversized leaves. Each chunk now ends with a proof whose left siblings cover everything before it.

## Remaining headroom

The goals for 105,000 transfers were 60 ms of execution and 150 ms of CPU for the root; neither was reached on this
machine. The rest is the cost of persistence: reference counts, allocation and copies. Freeing replaced nodes by version
instead of by reference count would remove most of it, but needs `unsafe` or an index-based arena. Hashing two nodes at
once would shorten the SHA-256 share.
