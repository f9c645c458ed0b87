# The overload targets, line by line

[usual-rates.md](usual-rates.md) has the design. [The harness](patches/flood-harness.patch) adds `stress/`, which is the script and the generator of the limits study with a few more options.

## Method

Four seats have one core each, and two gateways two each, on a quiet AMD EPYC with 32 cores. Three clusters ran at once, or two at ten times the capacity, and they slow each other: compare only rows with equal neighbors. **Each figure is one run.**

`stress/flood NAME STREAM` floods for 15 s, after 9 s of ordinary traffic. The *payers* do not retry, so a refusal counts as infinite in their p99. They are 500 shops with random arrivals of 1/s each, and 500 transfers/s from 80,000 other accounts. A bank sends 3,000/s beside them,
and was never refused. The p99 is over all 30 s, and the refusals are of the 15,071 transfers during the flood.

*First* is 720a23f2, with the classes and the marks. *Last* is 16adcdf1. Before either, [8 to 17%](flow-control.md#real-processes) of such shops' transfers were refused.

## Floods

The target is 80% of the capacity as goodput, no pause of 3 s, bounded memory, normal latency within 5 s, and 99.9% of the payers verified at a p99 of 3 s.

| flood | STREAM | build | goodput, 1,000/s | payers refused | their p99, ms | longest pause, ms | largest node, MiB |
|---|---|---|--:|--:|--:|--:|--:|
| 1.5 times | `kind=plain,senders=50000,rate=165000` | first | 77 | 60 | 2,453 | 1,112 | 990 |
| 3 times | `…rate=330000` | first | 79 | 117 | 2,432 | 908 | 1,011 |
| 3 times, with retries | `…rate=330000,retry=1` | first | 74 | 281 | 3,078 | 890 | 1,083 |
| 10 times | `…rate=1100000` | first | 98 | 6 | 2,203 | 948 | 1,155 |
| 10 times, with retries | `…rate=1100000,retry=1` | first | 102 | 19 | 2,208 | 941 | 1,239 |
| 10 accounts | `kind=plain,senders=10,rate=330000` | first | 131 | 0 | 1,950 | 866 | 1,332 |
| overdrafts | `kind=overdraft,senders=50000,rate=330000` | first | 83 | 25 | 2,288 | 890 | 1,004 |
| through an edge | `…rate=250000 --bench "--edges 1"` | first | 77 | 4 | 2,701 | 1,044 | 1,053 |

In every run, the p99 of each second was at most 2.1 s from 2 s after the flood on.

## The other lines

| line | command | build | result |
|---|---|---|---|
| 20,000/s to 250,000/s on 4 cores | `stress/run-stress step …` in `stress/rounds.txt` | first | met: none refused, and no second above 2.0 s |
| invalid signatures | `stress/reproduce-case invalid-signatures` | first | passes: 21,000/s, p99 1,867 ms |
| a forged sender | `… forged-sender` | first | passes: none of its 2,000/s refused |
| bulk look-ups | `… bulk-lookups` | first | passes: a single query's p99 is 10 ms |
| block sizes | `… block-oscillation` | first | passes: a deviation of 0.15 of the mean. Its 100,000 accounts exceed the goodput, and its retrying payers had a p99 of 6.1 s |
| cheap legs, then holds | `mix`: 250,000 legs/s of each | first | the longest pause was 1,840 ms and no payer was refused, but their p99 was 4,256 ms |
