# Restarting from a snapshot and its deltas

The machine is that of [account-memory.md](account-memory.md), and was as busy.

## Problem

A restart of a cluster with 100 million accounts stopped the chain for 114 s, and under load a node then executed up to 1,000 blocks, at about 40 ms each for 20,000 transfers/s.
Even an idle chain wrote 680 GB of snapshots a day. The simulator restored its nodes with code of its own.

## Options

| option | result |
|---|---|
| Only a parallel load | Built first. It leaves the execution of up to 1,000 blocks |
| A snapshot every 16 blocks | 500 MB/s (calculated), and a write takes 14 to 30 s |
| Rolling images of shards with their buckets' hashes, and a log of rows | A prototype loaded in 2 to 5 s, and in 6 to 9 s with 300 million keys, against 10.5 to 12 s when it hashed everything. It would write 7 MB/s at 20,000/s and 53 at 100,000/s. Rows that were damaged before their checksum need a check on first use and a background pass. Its shards have different heights, so peers need a second format, and a lost shard cannot be executed forward alone |
| Files of extents under a manifest, cleaned as a log-structured store is; peers serve changed rows from memory | Designed, not built. Serving would compete with execution, a lost file damages half of the shards, and archives could not serve old states |
| **The snapshots that peers download, and local deltas on top** | Chosen. A delta can be recomputed, so its loss needs no peer. The loader applies the deltas before it hashes, so every byte is checked against a final header, once |

A delta takes its rows from the undo log, so it costs 52 to 72 ms of CPU per 16 blocks of 15,000 transfers at any size of the state. It has 26 MB with Zipf parties and
43 MB with uniform ones. Deltas have their own thread, because the write of a snapshot lasts as long as 20 to 40 blocks.

Stored hashes would save about 19 of a load's 40 s of CPU. But after 1,000 uniform blocks a quarter of the rows have changed, and with them most nodes.

For an idle chain, skipping snapshots was rejected: a new peer would execute every block since. Instead a snapshot omits the chunks of a hard link to an earlier file. That also
covers a quiet chain and long-lived keys, and the file system counts the references. The node still encodes and reads back every chunk, which takes about 9 s of CPU.

## Measurements

| `ledger_benchmark --accounts 100000000 --second-asset`, in a new process | files | load | CPU | peak memory |
|---|--:|--:|--:|--:|
| 62 deltas of uniform blocks, which is the worst case | 8.8 GB | 14.3 s | 53 s, of which 13 are page faults | 14.1 GB |
| `--keys 300000000`, 31 deltas of Zipf blocks | 11.7 GB | 17.6, 16.8 s | 64 s, of which 19 are in the kernel | 24.2 GB |

The key index has had less margin since. With it, and 6 deltas, the second row's load peaks at 23.3 GB (one run). That is the ledger alone, and no validator was run with these keys.
The process that built that state from a genesis document peaked at 33.6 GB, and at 27.9 GB while it executed blocks afterwards.

**This VM's page faults dominate the variation.** A C program that only touches 13 GiB takes 17 s, and 1 s when it is repeated at once, apparently because the host takes free pages back. The loads above followed
such a program. Without it, earlier builds took 19 to 24 s for the first row.

| real nodes, one run each | result |
|---|---|
| 80 million accounts, idle, one node on 4 cores | A restart until a new final block took 10.9 s (before: 84 s, on 3 cores), and genesis 31 s (97 s) |
| 100 million at 20,000/s, a validator and a gateway **on the same 4 cores** | 13,237 and 13,804 MiB. After a restart of both, the validator signed after 31 s |
| The same run's p99 per second, as a median | 1,594 ms before the snapshot, 1,614 during the validator's write, and 1,602 with deltas. The worst seconds had 1,658, 1,707 and 1,686 ms |

**The target of 15 s is not shown for 100 million accounts**, and is missed with 300 million keys on this machine. Hashing takes 11 s of CPU, so the floor on 4 cores is about 3 s.
Moving rows, splitting buckets and encoding leaves take another 10 s, and are the next things to improve.

## A validator that is 300 blocks behind

A block of 2,250 transfers is too small for the worker threads, so an import hashed 300 of them on one thread, for 5.6 ms each. The length of the applied branch now multiplies
the work that decides this, so a node that keeps up is unaffected.

`restart-validator` with 10 seats and all nodes on 4 cores took 7.2 s without that change, and 5.5 and 10.5 s with it, at load averages of 55, 71 and 121. The download and execution
of the blocks took 5.8, 2.8 and 8.2 s of those. **These runs measure the machine: they show neither a gain nor the target of 4 s.** That node has no snapshot yet, so deltas do not help it.

## Tests

1,000 power losses on real files lose no final block and no published state. The emulation cuts and tears what lies above each file's `synced_length`, between the steps of a
write. It does not undo a rename whose directory was not synced. Removing the flush before a delta does not fail that test, because a start restores the headers from the block log.

In the simulator a power loss also damages deltas and snapshots without a checksum, so only the comparison with the state root can notice.
