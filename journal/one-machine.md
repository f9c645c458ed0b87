# Earlier runs on one machine

These runs precede those of [docs/performance.md](../docs/performance.md), which has the method. Latency is in ms.

## 45 seats

All 65 nodes, the load and the terminals share 32 cores of an idle AMD EPYC virtual machine.

| `reference`, four runs each, alternately, without AVX-512 IFMA | p50 | p99 | cores per validator |
|---|--:|--:|--:|
| 0.4.0 (4b967533) | 1,501 to 1,540 | 1,962, 1,966, **2,269 and 2,272** | 0.209 to 0.220 |
| 0.3.0 (e9de842) | 1,482 to 1,517 | 1,941, 1,958, 1,971 and 2,027 | 0.190 to 0.207 |

Every promise held. The 60 validators share one disk, and write each block twice. The terminals' signature checks queue in both versions.

The machine has little reserve. On a host that withheld about a tenth of its CPU time, 1d6c42d had a p99 of 2,722 and 4,368, and
refused 2% of the transfers in its third run, within P4. There 0.2.0 had 2,317, 5,683 and 10,688, and violated P4 twice.

A recovery or a burst saturates that machine, which breaks the [capacity assumption](../docs/promises.md#assumptions). This table counts the runs
that exceeded P4's 3 s, of three alternating runs each, with the longest time for which a node finalized nothing.

| scenario | commit of 0.3.0 | 0.3.0 | 0.2.0 (7d4f95d) |
|---|---|---|---|
| `commit` | d9dc2ee | none; 0.9 to 1.0 s | none; 0.9 s |
| `restart-all` | 42eaf54 | none; 1.2 to 1.4 s | **one**; 1.4 to 4.8 s |
| `restart-validator` | 840a92f | none; 0.9 s | none; 0.9 to 1.0 s |
| `stall` | d9dc2ee | **all**; 3.9 to 4.5 s | **two**; 3.0 to 10.8 s |
| `stall`, with 6 of the cores for the terminals alone | 9b37d59 | **two**; 2.9 to 8.5 s | **one**; 2.8 to 3.3 s |
| `tenfold-burst`, on a host that withheld CPU time | 39b2e89 | none; 2.0 to 2.3 s | **all**; 4.4 to 7.1 s |

In `restart-validator`, the validator that is 300 blocks behind is caught up after **4.7 to 5.5 s** (81c9008), and with 0.3.0 after 6.6 to 12.9 s.
In `tenfold-burst`, 0.3.0 refused 30 to 37% of the transfers, and 0.2.0 33 to 54%. One run of `stall` also reported a
violation of P5, [a false alarm where it was reproduced](bugs/bench-counted-executed-transfers-as-refused.md).

`small-cluster` has 4 validators at 140,000 transfers/s, and **misses its target**, a p99 of 2,200. In three alternating runs, 39b2e89
refused 1.6 to 5.6% of the transfers at a p50 of 2,205 to 2,371. Version 0.2.0 refused up to 4.1% at 2,101 to 2,462.

`tilbury bench --network benchmarks/scenarios/reference-network.json` runs for 510 s, across three handoffs. At 8cef1e7, before
0.2.0, it had a p50 of 1,484 and a p99 of 1,933.

## National load

af286770 ran on 32 otherwise idle cores with AVX-512 IFMA, with the nodes, the load and the terminals together. The `national` rows cross a handoff, and refused no valid
transfer. Every promise held. Without IFMA, a signature costs 20 µs instead of about 4, and 4 cores carry about 130,000 transfers/s.

| scenario | seats | transfers/s | p99 of each run | target |
|---|---|--:|--:|--:|
| `national` | 15 | 20,000 | 1,874, 1,885 and 1,896 | 2,000 |
| `national-surge`, during its 15 s | 4, with 4 cores each | 250,000 | 2,110, 2,147 and 2,115 | 2,200 |
| the same runs, in the second of the rise | | 135,000 | 2,179, 2,222 and 2,299 | **2,200** |
| `national-region-failure` | 15 | 20,000 | 2,094, with a maximum of 4,730; 2,426 during the first loss of bandwidth | 2,200 |
| `headroom` | 4, with 4 cores each | 500,000 | 2.9% refused, at 3.1 cores per validator | **2,300** |

The first runs of f72f3523 on that machine were worse: 2,258 and 2,349 in the surge, and `headroom` collapsed twice. They followed an hour of heavy load, and the third round had 2,139 and no collapse.
Alternating runs then showed no regression in the surge. In `headroom`, the later commit has the higher p50 in every pair.

| | af286770 | f72f3523 |
|---|--:|--:|
| `national-surge`, p99 of its 15 s | 2,110; 2,112; 2,056 | 2,106; 2,069; 2,112 |
| `headroom`, refused | 18.6%; 0; 1.2% | 0.9%; 1.1%; 1.3% |
| `headroom`, p50 | 1,837; 1,792; 1,766 | 3,354; 1,904; 1,970 |
