# The tail at 140,000 transfers per second

The target is a p99 of 2,500 ms. Two runs had given 2,845 and 2,946, with the tail in the first eight seconds of load and at
single slow proposers. All runs below are on one set of virtual machines: 48 validators with 4 cores, 10 gateways and 5 client
machines with 8, and 10 million accounts. The hypervisor took up to half of some machines' CPU time for seconds.

## The first seconds

The first attempt to reproduce it failed: the unchanged build had a p99 of 2,390. That run began its load 20 s after genesis,
and the earlier ones after 135 s. Loading 10 million accounts leaves 700 MiB of free heap, which the allocator returns to the
kernel after 80 s. So the early load found mapped memory by accident, and the late load did not: its resident memory rose from
1,270 to 2,300 MiB within 10 s. A fresh page is expensive in a virtual machine, because the hypervisor must map it too. The
ledger's threads spent about half of their time in the kernel, and a block executed in 260 to 380 ms instead of 100. Blocks
then overran their slots, and the backlog took eight seconds to drain. Connections and cold caches, the other suspects, were not the cause.

## Slow proposers

Of three that were examined, one was writing a snapshot. That pins the old state, so every changed node needs new memory, and
it fills 700 MB of page cache; both are page faults again. The other two had lost 35 to 40% of their CPU time to the hypervisor.

## Changes

| change | its own gain |
|---|---|
| `prefault_bytes`: 1 GiB of heap mapped at start, and no purging | The p99 of the worst of the first five seconds was 2,790 without it, and 2,260 to 2,530 in five runs with it. The run's p99 was 2,453 without. It costs 500 MiB of peak memory, and all of it at idle |
| mimalloc purges 32 MiB or more at once, whatever the delay; now 256 MiB | A block of 150,000 in `ledger_benchmark`: a mean of 145 against 131 ms, over eight alternating pairs of which six were faster. It has no effect with `prefault_bytes` |
| the page cache of a large block or a snapshot is released after its sync | Writing and syncing a block: a median of 97 against 51 ms, one run each. The p99 was 2,301 without it, so there is no measurable gain there |
| receipts are built in parallel, and the replay set after the loop | A block of 105,000 in `ledger_benchmark`: a median of 83 against 71 ms, over eight alternating pairs of which seven were faster |
| verifier threads at low priority once blocks are large (`82ffb1f`, reverted) | None. Execution took 87 ms against 88 to 90, the p99 was 2,366, and the p99.9 rose from about 2,450 to 3,376 in its one run. Relays verify on those threads, which is the likely cause |

`prefault_bytes` is off by default, because a validator at 3,000/s must stay within 2 GB.

## Results

The load began 135 s after genesis, in this order:

| build | p50 | p99 | refused | slots filled |
|---|--:|--:|--:|--:|
| before (`1e4dd98`) | 1,864 | 3,808 | 0.54% | 97.5% |
| before | 1,885 | 4,144 | 0.27% | 95% |
| the first four changes | 1,806 | 2,474 | 0 | 100% |
| before | 1,829 | 2,382 | 0 | 100% |
| the first four changes (`aa24666`) | 1,787 | 2,262 | 0 | 100% |
| with those of `overload.md` too (`f6af7d2`) | 1,795 | 2,312 | 0 | 100% |
| the same | 1,813 | **2,750** | 0 | 98.8% |
| the same | 1,802 | 2,301 | 0 | 100% |

## What remains

One lost slot misses the target. It delays two blocks by 750 ms, which is 2.5% of a 60 s run. In the run that missed, the
proposer had lost 38% of its CPU time, and needed 1.3 s for the parent's state root and its own block. A backup does not step
in, because that proposer is not silent.

Under load a block of 105,000 costs a validator about 90 ms of execution and 105 ms for the state root. The proposer and the
voters execute one after the other, because the header holds the receipts root. The push takes another 130 to 180 ms, much of it
in the fleet, where 2,000 terminals share 40 cores with the load generator.
