# Soak: one hour at 20,000 transfers/s

Do a node's memory, its disk and the p99 stay flat under rotations, faults, expiring keys and pruning? A model that wrote none of the product ran 5cc0b29b once. Three attempts on earlier commits were cut short.

- **The p99 is flat**: 1.97 to 2.11 s without faults. Three of those six periods miss the target of 2.0 s, and one equals it.
- **Memory is not flat.** From minutes 5–10 to minutes 55–60, a validator and a gateway each grew by about 490 MiB. The workload's [state grows](#why-memory-and-disk-grow).
- **The disk is not flat.** Snapshots grow with the state. Receipts are flat, and the block log has one step.
- `bench` found no violation in 72.0 million transfers, of which none was refused or unresolved. The 23 handoffs lost no slot, and the lag was at most 3.

## Command

```sh
benchmarks/scenarios/run-scenario national --validators 4 --standby 1 --gateways 2 --epoch-length 200 \
    --duration-s 3600 --retention-mib 768 --seed 4201 --faults faults.json --dir cluster --report report.json
```

That is 2 million accounts, 2,000 terminals and the reference network's delays. `faults.json` repeats these faults every 600 s:

| second | action | nodes | duration |
|--:|---|---|--:|
| 30 | `kill` | `validator-2` and `validator-3` in turn | 30 s |
| 90 | `pause` | `seat-1` | 10 s |
| 130 | `partition` | `seat-2` | 15 s |
| 170 | `kill` | `gateway-1` | 20 s |
| 215 | `kill` | `terminal-0`, `bridge` | 5 s |
| 240 | `partition`, which leaves no quorum | `seat-0`, `seat-1` | 5 s |
| 270 | `wipe` | `validator-4` | |

The run had 10 cores of a 32-core AMD EPYC virtual machine. They were 41% idle, with 2% steal. Other jobs used the other cores and the same disk, at a load average of up to 177.
The run needed 18.5 GiB of disk, and the processes of the harness 1.1 GiB of memory.

## Result

Sizes are in MiB, and are medians of samples every 10 s. They are those of `validator-0` and `gateway-0`, which never restarted. Memory is the resident set. Latency is from the intended send time
to verified, from the merged per-second histograms of the result files. Merged over the hour, those give the report's figures: p50 1,596 ms, p99 3,600 ms and a maximum of 9,242 ms.

| minutes | faults | p50, ms | p99, ms | validator memory | gateway memory | validator disk | of that, snapshots | gateway disk | of that, receipts |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0–5 | yes | 1,628 | 6,416 | 1,074 | 1,304 | 897 | 428 | 1,494 | 596 |
| 5–10 | no | 1,571 | 1,973 | 1,293 | 1,541 | 1,394 | 526 | 2,539 | 1,167 |
| 10–15 | yes | 1,575 | 6,112 | 1,397 | 1,587 | 1,411 | 567 | 2,634 | 1,229 |
| 15–20 | no | 1,633 | 2,037 | 1,429 | 1,685 | 1,468 | 607 | 2,659 | 1,194 |
| 20–25 | yes | 1,578 | 6,346 | 1,463 | 1,689 | 1,489 | 637 | 2,735 | 1,179 |
| 25–30 | no | 1,626 | 2,077 | 1,490 | 1,719 | 1,526 | 673 | 2,731 | 1,205 |
| 30–35 | yes | 1,602 | 5,802 | 1,497 | 1,730 | 1,604 | 718 | 2,809 | 1,178 |
| 35–40 | no | 1,564 | 1,981 | 1,564 | 1,803 | 1,806 | 784 | 2,978 | 1,168 |
| 40–45 | yes | 1,594 | 6,038 | 1,695 | 1,889 | 1,784 | 814 | 3,026 | 1,205 |
| 45–50 | no | 1,594 | 2,000 | 1,748 | 1,972 | 1,831 | 843 | 3,031 | 1,203 |
| 50–55 | yes | 1,586 | 6,240 | 1,781 | 1,986 | 1,855 | 879 | 3,012 | 1,151 |
| 55–60 | no | 1,599 | 2,107 | 1,784 | 2,033 | 1,872 | 898 | 3,090 | 1,206 |

Open files and threads were flat. After each loss of the quorum, finality resumed within 0.48 to 0.69 s. A killed validator caught up in 4.8 to 6.8 s, and the gateway in 3.3 to 4.0 s.
The wiped validator needed 7.7 to 8.9 s in the first half hour, and 12.4 to 13.7 s in the second.

## Why memory and disk grow

The national mix adds state that does not expire within an hour. By its shares, that is 1.4 million accounts and 2.6 million keys that last a day. At [the documented sizes](../docs/specification/storage.md#the-state-in-memory), they take about 250 MiB per hour.
Recipients also get balances in further assets, which were not counted. A snapshot had 246 MB at height 400, and 418 MB at height 4,800.

- **A restart frees almost nothing.** In the last period, `validator-3` was under ten minutes old and had 1,779 MiB, against the 1,784 MiB of `validator-0`. So a validator's growth follows the state, and not the age of its process.
  The restarted gateway had 81 MiB less than `gateway-0`, so the run cannot exclude a leak of that size in a gateway.
- **Keys expire.** The run used about 52 million, whose 16-byte digests alone would be twice the last snapshot.
- **Pruning works.** Each node wrote about 12 GB of blocks. The median size of its log was 832 to 887 MiB until minute 35, and 954 to 1,018 MiB afterwards. That exceeds `--retention-mib`, because a node keeps every block since its older
  snapshot, and from height 2,600 on it wrote one per 200 blocks instead of two.

A control run had no new accounts and no keys; its invoices still expire in the key table. It used `--no-terminal-percent 0 --keyed-percent 0 --duration-s 840 --seed 4202`, without faults, and had no violation.

| minutes | p99, ms | validator memory | gateway memory | validator disk | gateway disk |
|---|--:|--:|--:|--:|--:|
| 4–6 | 2,101 | 976 | 1,174 | 1,197 | 2,174 |
| 6–8 | 2,080 | 985 | 1,184 | 1,180 | 2,150 |
| 8–10 | 2,010 | 989 | 1,190 | 1,226 | 2,193 |
| 10–12 | 2,002 | 1,007 | 1,192 | 1,163 | 2,220 |
| 12–14 | 2,027 | 1,003 | 1,192 | 1,245 | 2,243 |

From the first row to the last, the seven nodes' memory changed by -1 to 31 MiB. That agrees with the explanation, but 14 minutes cannot exclude a slow leak.

## Limits

- It is one run, with 4 seats on one machine. It has no history, so only `bench` judged it. Only the size limits caused pruning, and no key of a day expired.
- `bench` warned that the fleet was a bottleneck. The p99 of its verification queueing, 159 ms, is part of the latency.
- The bridge's directory grew linearly to 358 MiB, and a terminal's to 204 MiB. Those include their output, which `bench` keeps.
- The report's p99 for transfers without a terminal is 18.2 s. By reading, the median of two gateways is the later one, so the figure includes the 20 s for which `gateway-1` was killed.
- Its p99 of `failover_ms` is 19.0 s, although no payment took more than 9.3 s. That figure ends only at a terminal's next audit or payment. It was not examined further.
