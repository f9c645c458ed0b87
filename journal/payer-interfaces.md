# The four ways to pay, compared

`node benchmarks/payers/interfaces.js TILBURY PAYOUTS_BENCHMARK` offers 1, 100 or 10,000 keyed payments at once, from one account, to 4 validators and 2 gateways with the reference delays between nodes.
Clients have no added delay. Only the command's time includes its start. Each cell has the median of three runs on a busy 32-core machine: the p99 in seconds with its range, and payments per second.

| interface | 1 | 100 | 10,000 |
|---|--:|--:|--:|
| command | 1.37 (1.36-1.69); 0.7 | 1.55 (1.26-1.73); 64 | 1.70 (1.47-1.71); 5,896 |
| Rust SDK | 1.50 (1.32-1.54); 0.7 | 1.04 (1.00-1.44); 96 | 1.63 (1.27-1.76); 6,146 |
| npm | 1.51 (1.21-1.83); 0.7 | 1.37 (1.36-1.46); 73 | 3.92 (3.02-4.10); 2,554 |
| service | 1.12 (1.05-1.15); 0.9 | 1.66 (1.45-1.74); 60 | 1.33 (1.26-1.58); 7,509 |

Differences below a slot of 0.75 s are mostly the phase at which a run starts.

**npm** had only single payments, at about 25 a second: each fetched two proofs, and polled for a third. `signPayments` fetches the fees once, and `settlePayments` submits 1,024 at a time and reads the account's receipts in pages.
It is still the slowest at 10,000, and was not profiled. It keeps one transaction per order, so that each can be stored and settled alone.

**The command** first took 2.8 to 3.3 s for 1 or 100 rows. Before reading any file it waited for two more final blocks, in case the latest one had added an asset. It now waits only if the file is invalid with the proven assets.
An asset that is younger than that proof is unknown either way, so the wait only moved that window by 1.5 s.

**100,000 rows** (`benchmarks/payers/command files`), alternately, in seconds:

| | 0.3.0 | current |
|---|--:|--:|
| with the wait | 8.14, 8.54, 6.15 | 8.42, 7.86, 8.69 |
| without it | 8.71, 5.86, 6.48 | 6.96, 6.61, 6.84 |

The current payer uses about half the CPU time, but sends its parts one after another. So it has the lower mean, and is slower than the best runs of 0.3.0.

**Two replicas of the service**, on 2 cores each, paid all of three times 200,000 payouts at 10,000/s, with a p99 of 2,239, 1,774 and 1,773 ms. The first run started 2 s after the replicas. Each used 0.6 cores and 190 MB.

**A sale of the npm till** took 0.39 and 0.28 ms of CPU time with no history, and 0.30 and 0.26 ms after 100,000 sales (`measure-sales.js`, 10,000 sales each). With only 2,000 sales, one pair of runs had 0.33 and 0.67 ms.
