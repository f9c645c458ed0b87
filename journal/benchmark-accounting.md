# How `bench` knows the fate of every transfer

**Problem.** Each transfer must be timed from its intended send time, and must arrive exactly once with the right values.
Payers and recipients are different processes, possibly on different machines that share only a plan file. The results of
all machines must stay under 50 MB at 140,000 transfers/s.

| option | cost | verdict |
|---|---|---|
| One row per transfer on each side, joined in the report | computed: 24 B x 2 x 8.4 million = 400 MB for 60 s at 140,000/s, and 73 MB for the 510 s reference run | too large even for the reference run; not built |
| The fleet regenerates the schedule from the seed | every fleet shard would draw all transfers, and could not know which ones fail for lack of funds or are refused | not built |
| The intended send time travels in the reference; both sides keep a count and a sum of 64-bit fingerprints per second | measured: 146 KB of result files for 2.1 million transfers in 15 s, with 4 load and 4 fleet shards | chosen |

A fingerprint covers ID, sender, recipient, lane, asset, amount and reference. The price is that a mismatch names a second
and not a transfer; `--history` has the rows when they are needed. Latency is a histogram per second, and a transfer that
no recipient verified is added to it as infinite.

**The payer's side.** The sum needs to know which transfers succeeded. Predicting that works only with ample balances, so
each payer looks up its IDs in bulk, two slots after sending. That answer is unproven, but it must agree with the
recipients' verified sum and, for generated load, with the predicted result. A refusal is final only after one late
look-up, because an attempt that timed out may have reached a gateway.

**Measured cost**, on a 32-core machine that other jobs had overloaded (load average about 150), one run each:

| run | load generator | fleet |
|---|---|---|
| 140,000/s offered, 2,000 terminals | 4.1 cores, 29 µs per transfer | 3.6 cores |
| 3,000/s, 60,000 terminals | 0.41 cores | 3.4 cores, 16 KB per terminal |

The fleet's mean hides its peak: all paid terminals check a signature at the moment when a block becomes final. In the
first run a runnable task waited 490 ms at p99. A terminal cannot see this wait, because it reads its clock only once it
runs, so a timer task measures it and the report warns above 50 ms.

**Wrong guesses.**
- An infinite latency was going to be `null`. In `jq`, `null <= 2500` is true, so a script would have passed a run that
  lost transfers. It is the largest double instead.
- The first version counted only the transfers that the generator had sent, so a generator that fell behind improved the
  figures. Planned transfers that were never sent are now unresolved.
- The window after a fault started at the fault. With a gateway killed at 12 s, the p99 of second 11 was 2,408 ms against
  about 2,000 ms before: the transfers in flight suffer too. The report has both windows.
