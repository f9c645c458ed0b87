# The overload targets, line by line

[usual-rates.md](usual-rates.md) has the design. [The harness](patches/flood-harness.patch) adds `stress/`, which is the script and the generator of the limits study with a few more options.

## Method

Four seats have one core each, and two gateways two each, on a quiet AMD EPYC with 32 cores. Three clusters ran at once, or two at ten times the capacity, and they slow each other: compare only rows with equal neighbors. **Each figure is one run.**

`stress/flood NAME STREAM` floods for 15 s, after 9 s of ordinary traffic. The *payers* do not retry, so a refusal counts as infinite in their p99. They are 500 shops with random arrivals of 1/s each, and 500 transfers/s from 80,000 other accounts. A bank sends 3,000/s beside them,
and was never refused. The p99 is over all 30 s, and the refusals are of the 15,071 transfers during the flood.

*First* is 720a23f2, with the classes and the marks. *Last* is 16adcdf1. Before either, [8 to 17%](flow-control.md#real-processes) of such shops' transfers were refused.

## Floods

The target is 80% of the capacity as goodput, no pause of 3 s, bounded memory, normal latency within 5 s, and 99.9% of the payers verified at a p99 of 3 s. That allows 15 refusals. Each cell has the first build's figure, and then the last one's.

| flood | STREAM | goodput, 1,000/s | payers refused | their p99, ms | longest pause, ms | largest node, MiB |
|---|---|--:|--:|--:|--:|--:|
| about the capacity | `kind=plain,senders=50000,rate=90000` | not run; 87 | 0 | 2,125 | 957 | 1,025 |
| 1.5 times | `…rate=165000` | 77; 91 | 60; 0 | 2,453; 2,402 | 1,112; 1,034 | 990; 1,096 |
| 1.5 times, with retries | `…rate=165000,retry=1` | not run; 81 | **125** | 2,656 | 999 | 1,054 |
| 3 times | `…rate=330000` | 79; 87 | 117; 12 | 2,432; 2,707 | 908; 1,056 | 1,011; 1,091 |
| 3 times, with retries | `…rate=330000,retry=1` | 74; 92 | 281; 8 | 3,078; 2,421 | 890; 1,072 | 1,083; 1,140 |
| 10 times | `…rate=1100000` | 98; 94 | 6; 6 | 2,203; 2,755 | 948; 1,047 | 1,155; 1,162 |
| 10 times, with retries | `…rate=1100000,retry=1` | 102; 86 | 19; 3 | 2,208; 2,357 | 941; 995 | 1,239; 1,112 |
| 10 accounts | `kind=plain,senders=10,rate=330000` | 131; 154 | 0; 0 | 1,950; 2,048 | 866; 926 | 1,332; 1,525 |
| overdrafts | `kind=overdraft,senders=50000,rate=330000` | 83; 104 | 25; 0 | 2,288; 2,245 | 890; 985 | 1,004; 1,145 |
| through an edge | `…rate=250000 --bench "--edges 1"` | 77; 88 | 4; 0 | 2,701; 2,357 | 1,044; 952 | 1,053; 1,166 |

- The last build **misses the 99.9% in one run of ten**, with 0.83%. Those refusals are in the flood's second second. The capacity had been estimated at 28,000 before it; I did not trace them further.
- The highest goodput of these transfers in any run was 102,000/s, so 81,000 is 79% of it. That run had one neighbor fewer. 0.5.0 was not run again; the limits study gave it about 105,000/s on another machine.
- The worst second's p99 was up to 3.8 s, always in the flood's first two. From 2 s after the flood on, none exceeded 2.1 s.
- Floods of few accounts, of overdrafts and through an edge ran only at about three times the capacity, without retries.

## The other lines

| line | command | build | result |
|---|---|---|---|
| 20,000/s to 250,000/s on 4 cores | `step` in `stress/rounds.txt` | both | met: none refused, and no second above 2.0 s |
| invalid signatures | `stress/reproduce-case invalid-signatures` | first | passes: 21,000/s, at a p99 of 1,867 ms |
| a forged sender | `… forged-sender` | first | passes: none of its 2,000/s was refused |
| bulk look-ups | `… bulk-lookups` | first | passes: a single query's p99 is 10 ms |
| block sizes | `… block-oscillation` | both | passes: a deviation of 0.15 and 0.10 of the mean. Its 100,000 accounts exceed the goodput and start after 3 s, and its retrying payers had a p99 of 6.1 and 5.5 s |
| the three known issues | `cargo test -p tilbury-mempool -p tilbury-simulator` | last | none is a known issue any more; `fill_the_waiting_list` was closed by fair admission. `longer_round_trip_causes_no_refusal` has the former one's load |
| the reproductions | `run-cases TILBURY open/overload @overload-edge`, on a busy machine | last | 8 of 9 pass. `stall_delays_terminal_failover` needs [its adaptation](patches/reproductions-paying-once.patch). `full_links_collapse_finality` **failed**, with a pause of 10.3 s. It passed in one more run of that build, and in two of a later one with a fix of the relays' order; the failure is not traced |
| the edge with `--second-gateway` | that script with the flag | 5ee67a52 | passes: 500 of 500 executed |
| the manual | `wc -w` from "Flow control" to "Other limits" in docs/mempool.md | last | 529 words, against 1,079 for the four sections of 0.5.0. "Invalid signatures" has 108 more. The whole page has 2,054, from 2,130 |
| 80 machines | `run-scenario full-flood`, for 35 s on noisy hosts | 77bb8476 | **missed**: none of the other payers was lost and goodput was 266,000/s, but their p99 was 3,965 ms, from 26 s. Six validators trailed for over 3 s. This precedes the limit from late rounds |

## A change of the mix

The load changes in second 10, and is far above the capacity from then on. The commands are `mix2` to `mix4` in `stress/rounds.txt`. No payer was refused, and **no pause reached 3 s, but the payers' p99 misses its target**.

| before | after | longest pause, ms | the payers' p99, ms | their worst second |
|---|---|--:|--:|--:|
| 250,000 legs/s (first build) | 250,000 holds/s | 1,840 | 4,256 | 4.6 s |
| 5,000 transfers/s | holds, in transactions of 1,000 | 1,580 | 3,526 | 3.7 s |
| 400,000 legs/s to one recipient | legs to new accounts | 2,038 | 4,842 | 5.1 s |
| the same | holds | 2,757 | 5,965 | 8.0 s |

The capacity needs about ten seconds to follow, and only the chain's block limit of 750,000 bounds the first expensive block. A slower core would exceed 3 s. A proposer that stops adding parts while its own ledger is behind would bound it, and was not built.
