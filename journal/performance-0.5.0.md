# The figures of release 0.5.0 on one machine

They were part of the manual. Latencies are in milliseconds, each figure is one run, and **bold** misses its target.

These runs are of release 0.5.0 or earlier, and used its harness, whose simulated terminals did not compare gateways.
All nodes, the payers and the terminals share an otherwise idle AMD EPYC virtual machine with 32 cores, 128 GB and one disk. The regions' delays are injected, and no packet is lost.
Its CPU has **no AVX-512 IFMA**, so a signature check costs 20 µs instead of 4. Runs "with IFMA" used another machine of that size, whose speed varies more. A scenario has as many seats as that machine carries.

## The national target

Rows with several runs are of commit f72f3523, b9d3ef51 or c1a6f94d, whose nodes differ only in a detail of the snapshot download. Single runs are of the earlier 4e62b4a0.

| target | scenario and seats | measured | cause of a miss |
|---|---|---|---|
| 20,000 transfers/s at a p99 of 2,000; one payer sends a quarter, and one payee receives two fifths | `national`, 15 | 1,909; 1,907; 1,915 | |
| a surge to 250,000/s for 15 s: 2,200 | `national-surge`, 4, with IFMA | **2,258; 2,349**; 2,139; 2,106; 2,069; 2,112 | not traced |
| | without | **4,051; 765,000 refused** | it is above the [roofline](#throughput) |
| a surge to 100,000/s while 2 of 7 seats are slow: 2,200 | `national-surge-slow-seats`, 7, with IFMA | **2,486**; 2,027; 2,021. Whole runs: **2,378**; 2,082; **2,398** | not traced |
| | without | **4,253; 2,389 refused** | each seat has 2 cores, whose roofline is about 92,000/s |
| a region degrades, dies and returns: 2,200, and no transfer above 5 s | `national-region-failure`, 15 | 2,179; **2,259; 2,579**, with maxima of **5,974; 6,102**; 4,918 | the first seconds of each loss of bandwidth |
| 100 million accounts in 14 GB | `accounts-restarts`, 1 | 13.7 GB | |
| with those accounts, a restarted node is caught up in 15 s | the same | **16.7 s** | [loading the state](restart-roofline.md) into memory |
| and the whole cluster finalizes again in 15 s | the same | **15.3 s** | the same |
| a validator that is 300 blocks behind at 3,000/s is caught up in 4 s | `restart-validator`, 45 | **5.1 s; 4.6 s**; 3.6 s | not traced |
| latency is normal 5 s after a 30 s stall at 3,000/s | `stall-reserved-cores`, 45 | **over 30 s; 24 s; over 30 s**. The first refused **2,988**. In the first and third, nodes trailed for up to 3.8 s, which **violates P4** | 65 nodes [saturate](send-window.md#a-saturated-machine) their 20 cores |
| 200,000 terminals behind [edges](../docs/operate/edge.md) at 20,000/s: 2,000 | `edges`, 15 | 1,989; **2,006; 2,016** | not traced; most cores are busy |
| a gateway's death adds at most 100 ms; an edge's terminals are current 5 s after its death | `edge-failures`, 15 | The 10 s after the gateway's death: 2,050; 2,026; 2,061. After the edge's: **2,262; 2,370; 3,322**. 99% are current after **5.3 s**; 4.7 s; **6.2 s** | not traced |
| TLS, tokens and a closed mesh add at most 10 ms | `reference --restricted`, 45 | **2,592; 2,362; 2,130**, alternating with 2,037; 2,253; 2,002 | the terminals use 10 cores instead of 7, on a machine that a handoff already saturates |
| one process verifies the payments of 100,000 accounts at 10,000/s on 2 cores | `acquirer`, 15 | 0.07 cores, at a p99 of 1,845 | |

![The p99 of each second while a region degrades, dies and returns](../benchmarks/plots/region-failure.svg)

## Throughput

`load-curve` raises the national workload every 10 s, on four seats with 4 pinned cores each (b9d3ef51). The p99 is below 2,000 up to 80,000/s, and at most 2,238 at 170,000/s.

![The p99 against the load](../benchmarks/plots/load-curve.svg)

The next runs offer those seats more for 30 s, and **all miss their targets**, a p99 of 2,300 and 2,500. The [rooflines](slot-critical-path.md#rooflines) are calculated from the CPU time of a
signature and of the rest of a transfer.

| load | IFMA | offered per second | paid per second | roofline |
|---|---|--:|--:|--:|
| `headroom`: separately signed transfers | yes | 500,000 | **490,000 to 492,000** in four runs, at a p50 of 1,904 to 3,354. **Two more runs collapsed** | 620,000 |
| | no | 500,000 | **167,000** | 160,000 |
| `headroom-custodians`: 80% are legs of custodians' transactions | yes | 1,000,000 | **632,000; 683,000; 718,000**; the load generator was over 3 s late | |
| | no | 1,000,000 | **398,000** | 450,000 |

The gateways refused the remainder as `overloaded`, and the chain kept finalizing. The collapsed runs had a p50 of 5.4 and 7.3 s, and ended before the payers had learned the outcome of 6.7 and 10 million transfers.
Their cause is not traced. One reported a violation of P5, which was [probably a false alarm](bugs/bench-counted-executed-transfers-as-refused.md).

## Against earlier versions

`reference` has 45 seats, 15 standby validators, 3,000 transfers/s and 60,000 terminals. Its target is a p99 of 1,920.

| alternating runs | p50 | p99 | cores per validator |
|---|--:|--:|--:|
| b9d3ef51 | 1,529; 1,502; 1,498 | **2,349; 2,003; 1,995** | 0.20 to 0.21 |
| 0.3.0 (e9de842) | 1,498; 1,501; 1,494 | **1,976; 1,963; 1,955** | 0.19 to 0.20 |
| b9d3ef51, on a busier host | 1,551; 1,540; 1,520 | **2,555; 2,491; 2,235** | 0.21 to 0.22 |
| the first working version (b26b23b), on that host | 1,648; 1,621; 1,614 | **2,405; 2,152; 2,104** | 0.24 to 0.26 |

**Here the p99 is higher than that of both earlier versions.** The excess is in the seven seconds in which all terminals verify a handoff and [saturate the machine](send-window.md#a-saturated-machine).
At other times, sharing one machine [adds about 75 ms](slot-critical-path.md#where-the-milliseconds-of-reference-go): a thousand terminals verify a proof at the moment when 65 nodes verify the next votes.

## One hour under faults

Four seats carried 72 million transfers at 20,000/s through 23 handoffs, kills, partitions and wiped disks, on a busy machine ([one run](soak.md)). None was refused or unresolved.
Between the faults, the p99 of five minutes was 1,973 to **2,107**. **A node's memory grew by about 490 MiB**, and its disk by as much, because the workload adds accounts and keys that last a day.
