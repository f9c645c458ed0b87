# Where a restart's time goes

This continues [restart-roofline.md](restart-roofline.md). Local figures are from 4 pinned cores of a shared 32-core AMD EPYC VM, with AVX-512 off, at a load average of 20 to 70.

## Problem

On separate machines, a restart took 16 to 44 s with 100 million accounts at 20,000/s, and up to 24.8 s with only 10 million at 100,000/s. The target is 15 s, or 1.5 times the roofline.

| 14 nodes of a failed region, seconds | 100 million accounts at 20,000/s | 10 million at 100,000/s |
|---|--:|--:|
| from the start to the loaded ledger: least; median; most | 11.6; 18.1; 31.3 | 7.6; 9.6; 10.8 |
| from there until caught up | 3.9; 4.9; 12.8 | 10.2; 11.9; 14.3 |
| of that, until the first import, on two nodes and on one | 1.5 to 1.7 | 3.1 |

The nodes with 10 million accounts had no snapshot yet, so they loaded the genesis state and executed all 67 blocks again. They then downloaded 57 blocks of 13 MB, at first at half of the link's rate, with the CPU mostly idle.
During the load, the link had been idle. **The two halves need different resources, and ran one after the other.**

## The roofline of the load

`restart_roofline` measures it on any machine. For 100 million accounts:

| resource | measured | seconds on 4 cores |
|---|---|--:|
| first touch, huge pages that the host has taken back | 2.4 to 2.8 s of CPU per GiB, with 1 to 16 threads, also with `MADV_POPULATE_WRITE` | **9.5** |
| the same, directly after they were freed | 0.04 s per GiB | 0.1 |
| first touch, small pages | 0.5 to 0.75 s per GiB, but those came from free fragments, which are never returned | |
| a path, a leaf and 1.44 nodes per account | 590 million blocks of SHA-256 | **6.6** |
| 5.9 GB, read directly; from the page cache | | 1.2; 0.5, beside the rest |
| **roofline** | | **16.1** |

The small pages looked like a fourfold gain at first. But this machine had tens of GB of fragments, and a validator whose state is most of its memory has none. The first touch is the host's page fault, and it occupies the guest's core, so more threads do not hide it.

## What each change gains

The state has 100 million accounts and 15 deltas of 16 national blocks at 100,000/s (5.9 and 1.3 GB). Two alternating runs, in seconds of CPU by `perf`:

| | before | after |
|---|--:|--:|
| first touch; it varies with what other processes have just freed | 27.4; 18.1 | 24.4; 24.3 |
| SHA-256 | 18.5; 18.8 | 18.7; 19.3 |
| everything else | 25.3; 26.5 | 23.9; 23.3 |
| elapsed | 18.5; 17.4 | 18.6; 18.2 |

**The load was already within 1.15 times the roofline, and the rewrite gained 3%.** I expected 10%. It builds rows chunk by chunk instead of copying a shard, and builds the tree bottom-up without branches on paths. The tree's code fell from 5.7 to 3.6 s. The rest is
a long tail of 1 to 2 s each: writing rows into cold lines, the index, copying messages, decoding. The peak memory stayed at 13.2 to 13.3 GB, so the copies of shards were not what exceeds the state's 12.3 (calculated).

| change | gain |
|---|---|
| **Downloading during the load** | The first import ends 0.8 to 1.4 s after the load instead of 3.1, and a block of 100,000/s takes about 120 ms instead of 200. These are different runs on separate machines |
| **`huge_page_bytes`** | On separate machines in one run, the median load took 15 s with it and 25 without |
| An import writes its batches while the ledger executes them | The next import waited for that write, which is about 150 ms for four blocks on those machines' disks (calculated from their utilization). It came after the run below, and is not measured |
| A snapshot at the first block from 2^22 accounts on, instead of 2^24 | A restart with 10 million accounts executes at most a delta's blocks, also in the first 125 blocks. Not measured alone |
| The snapshot's lists of IDs and keys are read only if the last delta continues them | At 100,000/s most have expired within 160 blocks. That saves about 400 MB and their hashes (calculated); the measured state had none |

A snapshot is due once the log has grown by its size, so at 100,000/s it is at most 500 blocks old, and has 31 deltas. The 15 above cost about 1.3 s of CPU. More frequent snapshots would gain 0.3 s at most.

## On separate machines

One run of 77bb8476: 14 of 45 seats were killed for 15 s at 100,000/s, with 100 million accounts, on 4 cores of Zen 4 without AVX-512. Eight of them had 12 GiB of reserved huge pages. The hosts withheld 0.4 cores from the median validator, and up to 2.5.
Two such machines with 5 cores had a roofline of 6.5 and 7.1 s for the first touch, and 4.3 and 5.2 s for the hashes. On 4 cores that is 13.5 to 15.4 s, or 5.4 to 6.5 with huge pages (calculated).

| seconds from the start | with huge pages | without |
|---|---|---|
| until the ledger was loaded | 11.5; 14.0; 14.4; 14.7; 15.4; 15.9; 18.0; 43.2 | 19.2; 24.1; 25.1; 25.7; 26.7; 27.7 |
| blocks prefetched by then | 23 to 31; 64 | 31 to 43 |
| until caught up | **15.8; 20.0; 20.6; 20.7; 22.1; 24.2; 27.3; over 55** | **25.8; 32.7; 35.6; 36.2; 38.4; 38.5** |

**The target is missed.** The slowest node needed 245 ms per block before its crash, against 55 to 120 for five others, so its machine was the cause.

The whole restart has a higher roofline than the load. A node that is down for 15 s and back 15 s later must execute 40 blocks, at 64 ms each on 4 cores (255 ms of CPU, measured locally). That makes 16 to 18 s, or 8 to 9 with huge pages, so the medians are 2.1 and 2.4 times their rooflines.
What stands in the way:

- The hosts withhold cores, and the tunnels and the discarded gossip take more. The roofline was measured on an idle machine.
- With huge pages, half of the load's CPU time is neither hashing nor first touch: 19 of 37 s, with the ledger's later hashing code. No item of it exceeds 3 s.
- The pool had 12 GiB on a machine of 16, so about 2 GiB were still ordinary memory.
- The catch-up computes a state root for each block, and its execution uses 2.3 of 4 cores.

## Downloading during the load

| option | verdict |
|---|---|
| Append the blocks to the log, and let the replay execute them | Each is written, read and decoded again, and the log would be ahead of the term archive, which only execution extends. |
| Fill a cache of batches for the later sync | The later sync would still wait for statuses, search for a holder and request every header. |
| Hand the running sync over to the replica | Its jobs, peers and timers would cross threads, and a snapshot plan could race the loader for the same files. |
| **A sync that keeps verified ranges in memory, and a new one that starts with them** | Chosen. The first has no plan but blocks, and the second imports as always. Neither changes what is stored. |

The limit is 1 GiB of batches, which is a minute at 100,000/s. The nearest peers have usually restarted too and lack the blocks, which probably caused the wait for the first import.

## Options that lost, by calculation

| option | why not |
|---|---|
| Stored hashes | At 100,000/s, 31 deltas change 12 million scattered accounts, and with them two thirds of the buckets of eight. Rows would also be used before they are checked. |
| Buckets of 16 at the load, which split when a block first changes them | It saves 29 of 115 bytes per account, or 7 s of CPU. But the catch-up's 55 blocks then pay about 4 s, and later blocks stay slower for minutes. |
| Executing the missed blocks before the tree is built, and hashing once | It saves the state root of each block, 140 ms of CPU at 100,000/s, or 2 s per restart. But the ledger would execute on rows that nothing has checked, and need a second mode. It is the next thing to try. |

## A state that outlives the process

It was not built. The design, should 15 s be needed where huge pages cannot be reserved, or with 300 million accounts:

- The rows, the tree and the indexes are in one shared memory file on hugetlbfs, and refer to each other by index, as they do now. Records with several assets, and the lists, need an allocator inside that file.
- A process can die in the middle of a commit. So the undo logs must be in the file too, and be written before the rows. A start reverts to the last final block, whose state root it compares.
- That comparison covers only the top of the tree. A crash from corrupt memory leaves corrupt rows below it, so all of it must be hashed again before it answers or votes, or else the crash's cause survives the restart.
- The layout becomes a stored format, and a reboot or an upgrade still takes the full load.

So it saves the hashing only by giving up the check, and otherwise the first touch and the 23 s of CPU that build the tables. **Reserved huge pages are the part of it that needs no format: the memory outlives the process, and the state does not.**
