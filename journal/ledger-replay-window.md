# Ledger: the replay window

## Problem

Transfers have no sequential nonce, so the ledger has to remember every executed ID until it expires: up to 42 million at
140,000 transfers per second. The set must follow forks and be part of snapshots.

## Options

Sizes are computed, not measured.

| Option | Bytes per ID | Verdict |
|---|--:|---|
| Rebuild from five minutes of receipts | 0 in a snapshot | A syncing node would download 400 blocks of receipts, about 150 bytes per ID. |
| IDs as leaves of the state tree | about 90 | Several hashes and cache misses per ID, and the tree would need removal. |
| Hash set of full IDs, sorted for the commitment | about 50 | Sorting a bucket again in every block. |
| Buckets by expiry second, 128-bit prefixes in execution order, a table of `u32` indices | about 24 | Chosen. |

Each bucket keeps a running SHA-256 state, so a block hashes only its own IDs, and expiry drops a whole bucket. The
finalized chain has one mutable set and each unfinalized block a small one. A snapshot shares the prefix arrays.

A sender can find two of its own transactions with the same prefix in about 2^64 hashes, and gains only that one of them
is skipped. Colliding with another sender's transaction is a second preimage. The tables use SipHash with a random key,
because IDs can be ground.

In a profile of 105,000-transfer blocks with 60 s of validity, lookups were 1.4% and insertions 1.0% of all samples. A
full window of 42 million IDs was not measured. A bucket that grew as a whole later paused the chain: see [key-table.md](key-table.md).
