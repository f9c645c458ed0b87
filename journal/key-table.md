# The key table, and replay buckets that grow without a pause

## Problem

Protocol version 4 remembers up to 360 million idempotency keys and invoices for up to 15 days. A lookup does not know the deadline, because
a retry can have another one. The table must follow forks, serve older states to other threads, and never make a block wait for work that is
proportional to its size. The replay window already broke that last rule: a full bucket was copied and indexed again. With 50,000 single-use
salts per second, that paused every node for 1 s in the same block. `bench` never showed it, because it sends ordinary salts.

## Options

| Option | Figures | Verdict |
|---|---|---|
| An index per bucket, as in the replay window | up to 380 cache misses per lookup; computed | Kept for the replay window, whose lookups know their bucket. |
| Buckets by the second | one day of them took 17 ms per block to commit, in one run of a prototype | Minutes and hours instead. |
| One fixed index with backward-shift deletion | a prototype, at 100 and 300 million entries: 126 to 154 ns per insertion, 81 to 125 per lookup, 131 to 204 per expiry; 27 bytes per entry; 6 s and 18 to 21 s to rebuild | It cannot grow, freeing an hour of a full table takes 2 s, and a deletion can hide an entry from a concurrent reader. |
| Sharded hash maps of whole entries, with locks | about 54 bytes per entry; computed | 16 GB at 300 million. |
| Equal shards that each double | not built | Uniform hashes fill them all in the same few blocks. |
| Shards of bounded size by linear hashing, from which nothing is deleted | below | Chosen for both tables. |

A slot holds 22 bits of the hash, a list's ID and an index in that list. A lookup compares the entry itself, so a stale slot is harmless, and expiry
only drops a list. A shard of at most about 65,000 entries is replaced when it is full or split, without its stale slots. One more is replaced per
block while over a third of all slots are stale. Older states keep the old shard, so readers need no lock. The shards' margins vary from 1/16 to 9/16,
because after a snapshot is loaded they would otherwise become full together.

A revert clears the positions in an undo log. Searching for the block's slots, as the replay window did, would be wrong here: a stale slot can equal a
new one, and clearing it would cut the probe sequences of older entries.

## Short entries

Entries that last under 15 minutes would take 26 GB at 1,000,000/s. One limit for all assets would let an issuer without a fee stop every sale.
So all entries of an asset are limited to 1.2 times its quota, and long ones cannot take the last sixth of that.

## Measurements

All ran on 4 cores of a shared 32-core AMD EPYC with a load average of 60 to 120, whose other work also used those cores.

```sh
cargo run --release -p tilbury-ledger --example ledger_benchmark -- \
    --transfers 37500 --keyed-legs 1 --key-lifetime-s 1000 --start-time-s 800 --blocks 5400
```

That is 50,000 keyed transfers per second among 10 million accounts. The table grows to 140 million keys, 90 million expire in one block, and it grows
to 112 million again. A block's time is its execution, its state root and a finalization. Each version ran once.

| | median | p99 | maximum | blocks over 150 ms | the block of the expiry | peak memory |
|---|--:|--:|--:|--:|--:|--:|
| first version | 78 ms | 132 ms | 184 ms | 16 | 77 ms | 6.7 GiB |
| current | 61 ms | 118 ms | 162 ms | 2 | 47 ms | 6.8 GiB |

The target is 150 ms at 100 million keys. The two slower blocks had 57 and 75 million, and got at most one core's time. The slowest with 100 million
or more took 147 ms. A run on an idle machine is missing. The final snapshot has 2.7 GB, and **loading it takes 18 s**, almost all on one thread, which
misses the 15 s for a restart. Indexing the shards in parallel is the next step.

- **Overlapping cache misses.** Computing a slot's address takes 60 instructions, so a loop that computed and loaded had few misses in flight. Computing
  64 addresses first, and also loading the entries that the slots name, took execution with up to 10 million keys from 39, 42 and 39 ms to 38, 32 and 28 ms.
  Six runs of one binary ranged from 40 to 45 ms. The rest of the table's difference comes from checking an account's upgrade entry once per block.
- **A wrong order.** Reserving capacity before splitting allocated a loaded table's index once per doubling. With the previous change, fixing that took the
  load of 3 million accounts and 10 million keys from 3.3 to 3.8 s down to 2.6 to 3.1 s. They were not measured separately.
- **The cost.** Executing 187,500 unkeyed transfers took 45, 67 and 45 ms before version 4, and 52, 70 and 47 ms now. A profile of the new structure alone
  attributed about 3 ms to it: its slots have 8 bytes instead of 4, and a lookup has more steps.
- **Salts.** 200 s of 40,000 single-use salts per second on two validators had a longest execution of 123 ms, and no refused transfer.
