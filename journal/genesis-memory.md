# Peak memory with 10 million accounts

## Problem

A validator may use 2 GB (1,907 MiB), and peaked at 1,996 MiB. The guess was snapshots. Sampling a node every 5 s showed 1,975 MiB
from the end of the genesis load, before any transfer, and 1,390 MiB from 80 s later. A snapshot set no new peak.

The load sorts the allocations into 256 partitions. Each grew by doubling, and mimalloc retained the buffers that they outgrew.

## Options

| option | verdict |
|---|---|
| A shorter purge delay | Not tried. The delay of 20 s saves page faults after a stall (`batch-dissemination.md`) |
| Partitions as lists of small chunks | Not tried. Their pages would interleave, so none would be free before the last partition |
| **Reserving each partition's expected size plus five standard deviations** | Chosen. The count is not yet verified then, so the reservation is capped |

## Gain by itself

| cluster | before, MiB | after, MiB |
|---|---|---|
| 4 validators, peak of one at the end of the load | 1,975 | 1,187 |
| 4 validators under load, three alternating runs | 1,975, 1,929, 2,001 | 1,301, 1,299, 1,301 |
| 65 nodes on one machine, one run | not run | 1,893; gateways 1,577 |

The last figure is below the limit by less than 1%, and its cause is not established. It is close to the tree plus all partitions,
as if the allocator had not reused them when 65 nodes loaded at once. Slowing one node's load to 45 s with SIGSTOP did not reproduce
it (1,187 MiB). A running node that loads a peer's snapshot still holds two
ledgers, which is above the limit.
