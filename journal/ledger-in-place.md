# Ledger: updating the state in place

This replaces the account tree of [ledger-state-tree.md](ledger-state-tree.md) and the tables of
[ledger-replay-window.md](ledger-replay-window.md). The small tables still use that persistent tree.

## Problem

The proposer executes a block, and then the next proposer executes it and hashes the root. With the persistent tree that filled a slot at
200,000 to 280,000 transfers/s. A prototype of one validator's data path (4 cores with IFMA, 10 million accounts, Zipf parties, TLS, fsync,
emulated consensus) showed what was possible with the same headers:

| CPU µs per transfer | 904d789 | prototype |
|---|--:|--:|
| receive, TLS, relay | 0.4 | 0.3 |
| decode, ID, digest | 0.7 | 0.3 |
| signatures | 5.0 | 4.0 |
| replay check, accounts, transfers | 1.0 | 0.3 |
| receipts and their tree | 0.7 | 0.13 |
| state root, freeing | 3.5 | 0.53 |
| log | 0.5 | 0.03 |
| total | 11.8 | 5.6 |

Its ledger went from 5.8 to 1.3 µs, or 2.1 without vector hashing. That puts the CPU limit of 4 cores at 710,000/s, and at 210,000
without AVX-512, where signatures take 16 µs. It had no reader on another thread, no proofs and no snapshots. Those decided the design.

## Readers

Admission reads final balances and IDs for every transaction, and a gateway proves accounts, while the state is up to three blocks ahead.

| option | verdict |
|---|---|
| the prototype's loop over the rows, under one lock | not built: a reader waits 70 ms per block, and a descheduled reader stops execution |
| rows of atomics, or a lock per row | not built: a record with several assets is on the heap, and a lock costs two barriers per access |
| a second copy of the final balances | not built: 240 MB, and it gives no proofs or snapshots |
| **execute on copies; store them shard by shard, with an undo chain per row** | chosen |

The serial loop holds no lock, a failed block never touches the rows, and an uncommitted rival is simply dropped. A commit locks one of
256 shards at a time. A view follows a row's undo chain back to its own version, and the logs last as long as a view does. The price is one
more hash per party, to find its shard, and the copies: about 0.15 µs per transfer each.

The replay window needs no lock. Its lists only grow, so a state is a length, and a revert removes the end.

## Proofs for an earlier block

| option | verdict |
|---|---|
| keep a gateway's tree at the provable block | the same replica has to check each child's state root |
| log every replaced hash | not built: about 150 MB per full block, by arithmetic |
| recompute every changed path of the shard | not built: about 1.5 ms per proof at full load, by arithmetic |
| **log the top 16 levels, and recompute the changed nodes below** | chosen: at most 4.4 MB per block; 52 to 64 µs per proof at full load, 8 to 12 at 3,000/s |

Inserting leaf `i` creates node `i`, so the earlier shape is the current one without the newer nodes. Snapshots use the same proofs.

## Measurements

`ledger_benchmark` with 10 million accounts and Zipf parties, on four pinned cores of a shared 32-core VM at a load average of 50 to 145.
The versions ran alternately, and all gave the same last block. `--scalar` hashes with SHA-NI, as a CPU without AVX-512 does. **No figure
is from an idle machine**, so they do not compare with the prototype's.

CPU µs per transfer in blocks of 375,000. The ranges are three runs' means over 14 blocks, which include first-touch page faults. In
parentheses is one further run's median over 21 blocks.

| stage | 904d789 | in place, scalar | in place, AVX-512 |
|---|--:|--:|--:|
| parse, IDs, digest | 0.47–0.49 (0.49) | 0.32–0.34 (0.35) | 0.25 (0.27) |
| execute, receipts | 1.62–2.12 (1.53) | 0.79–1.37 (0.95) | 1.05–1.10 (0.72) |
| state root, finalize | 2.30–2.96 (2.24) | 1.02–1.08 (1.13) | 0.63–0.70 (0.73) |
| total | 4.4–5.6 (4.3) | 2.1–2.7 (2.4) | 1.9–2.1 (1.7) |

| change alone, from the medians | gain in µs |
|---|--:|
| batches as bytes, in parsing | 0.14 |
| the state in place, with receipts encoded from bytes (not measured apart) | 1.7 |
| 16 hashes at once | 0.7 |

With temporary timers, execution divided into 0.15 µs to read entries and hash addresses, 0.15 to copy accounts, 0.03 to grow replay
buckets, 0.19 for the serial loop and 0.21 for receipts.

| | 904d789 | now |
|---|--:|--:|
| all stages of a block of 2,250, CPU | 25–27 ms | 9.5–13 ms |
| memory after loading | 1.19 GB | 1.8 GB |
| peak memory with blocks of 375,000 | 4.0–4.2 GB | 2.8 GB |
| an account proof at full load | 8–18 µs | 52–64 µs |
| an empty rival of a full block, CPU | 0 | 220–290 ms |
| load genesis, CPU | 9–11 s | 17–20 s |
| write a snapshot | 0.9–1.9 s | 1.6–4.8 s |
| load a snapshot | 6.6–7.8 s | 8.3–9.7 s |

So memory at rest, proofs, forks and loading all got worse. On 45 separate machines that were offered 280,000/s and accepted less than half,
one validator's ledger threads used 0.25 cores, and it executed a block in 60 to 370 ms.

At 10 million accounts, one run: `genesis export` took 15 s and wrote 420 MB, `genesis assemble` 9 s, and the node's start 5 s.

## Wrong guesses

- Unused capacity was expected to cost no memory. With a margin of 6 to 19% and chunks of 2^19 allocations, loading peaked at 2.1 GB. A
  margin of about 3% and chunks of 2^18 gave 1.8 GB. Genesis is slow because every chunk hashes the upper nodes again; grouping the
  allocations by shard first should mend that.
- Execution looked twice as slow as the prototype's. Much of the mean was page faults of the first blocks, which a steady state lacks.

## What lost in the prototype

- Sharded execution, not built: the serial loop takes only 0.2 µs.
- An own AVX-512 kernel: commonware's `hash_many` is nearly as fast, and needs no `unsafe`. Loops of independent loads replace prefetch
  instructions for the same reason.
- Dropping a reverted block's result: rival blocks then revert each other, and 541 of 1,000 modelled seeds halted.
- Low-priority verifiers, LTO and signature groups above 8,192: no clear gain.
- Sampled signature verification is unsafe. If each seat checks a random third, a forged batch gets a quorum 94% of the time.
- Accepting a batch that a third of the stake reports as verified saves 2.4 µs, but 15 seats could then debit any account.
