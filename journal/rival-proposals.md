# Backups that wait for their own ledger

## Problem

In 0.5.0, an overload of the ledger became a stall. A block was sized for 600 ms of ledger time, the first backup started after 325 to 650 ms, and all seats from the third backup on started together at 975 ms. Each rival had
the full size, every node executed each one that it acked, and no queued job could be cancelled. With 45 seats on 8 cores, up to 35 seats built one height, and finality paused for up to 10.7 s.

## Options

The first rows are prototypes on 0.5.0, with 45 seats on 8 cores and 100,000 legs/s to new accounts. The *gap* is the longest time without a new final block.

| option | gap, ms | verdict |
|---|---|---|
| none | 5,237; 6,417; 1,547; 10,714 | |
| Add three average executions to the rank delay | 3,673; 2,919 | One heavy block raises the delay to 1.6 s, also for a crashed proposer. |
| Start one more backup per rank delay | 2,135; 3,104 | A round with 14 withholding seats in a row takes 4.5 s. |
| Both | 1,739; 1,465; 1,737 | 14 withholding seats would cost up to 23 s. |
| All backups propose empty blocks | 1,842; 4,222, with 8 seats | They beat the first seat's block, which halved the goodput. |
| Scale by the median of 45 final blocks | not built | It follows a surge 17 s late, and charges a crashed proposer for the load. |
| **Wait while the node's own ledger works in this round** | below | |

A backup executes the block that the first seat announces, so its own ledger shows how late that proposal will be. That time, `E`, needs no history, is zero for a seat that announces nothing, and is bounded by the limit on an
announcement. It replaces the first backup's wait for two average executions. Three more rules complete it:

- **Acks wait too.** Some of 41 seats always lack the announcement, and propose on time. If their empty blocks won, no node would measure the large block, and the next proposer would build another.
- **Only the seats after the third backup build empty blocks.** They are due together, and matter only if four seats in a row fail. Repeating the parent would cost no ledger time at all, but would add a round without a new block.
- **Jobs are queued in the replica**, and the driver gets one at a time. So the simulator runs the same cancellation. A running job is not interrupted.

## Result

One build with switches, which already executes in parts, on a quiet AMD EPYC with 32 cores. Three clusters ran at once on 10 cores each, for 22 to 25 s. The load is legs to new accounts, above the capacity.
"Scheduling" is [the order of CPU work](cpu-deadlines.md). The last rows also [skip signatures](skipped-signatures.md).

| seats × cores | rules | gap, ms | builds per final block | goodput, 1,000/s |
|---|---|---|---|---|
| 4 × 1 | those of 0.5.0 | **5,409** | 1.80 | 111 |
| | only these | 1,274 | 1.04 | 179 |
| | only scheduling | 1,123 | 1.00 | 238 |
| | all | 1,169; 1,072; 1,048 | 1.08; 1.00; 1.04 | 184; 237; 232 |
| 45 × 0.18 | those of 0.5.0 | **13,019** | 24.8 | 4 |
| | only these | **5,610** | 2.12 | 11 |
| | only scheduling | **8,404** | 8.43 | 8 |
| | all | 1,633; 1,717; 2,824 | 2.20; 1.38; 1.65 | 11; 20; 18 |

Compare goodputs only between the runs that shared the machine: the first, the second and the first value of the last row, or the third and the other two values. With 45 seats, neither change keeps P4 alone.

The aim of at most 1.5 builds per block was missed in two of three runs with 45 seats. The count includes empty blocks, and one round in which the last 41 seats become due adds up to 1.7 to it. Whether that explains the excess was not traced.

## In the simulator

The mutation `RestoreRivalProposals` turns off the parts before the slot, the wait, the empty blocks, the cancellation and the order of CPU work. It also lacks 0.5.0's wait for two average executions. With it, `starved-seats` with 15 seats
builds 1.8 blocks per height, as the four real seats did, and keeps P4. **The stall also needs signatures that compete with the ledger:** with 120 µs per execution and 100 µs per signature, seeds 0 and 1 violate P4 after 8 s. Without the mutation,
their longest stalls are 1,725 and 1,775 ms. An earlier mutation had kept the parts, which hid the stall.

The 4-seat overload test with 100 µs per execution had a p99 of 3,543, 3,498, 3,551 and 3,473 ms in seeds 0 to 3, and 3,532, 3,218, 3,269 and 5,639 without the wait and the order of CPU work. So these rules remove the worst runs, and can
lengthen the admission queue of the best ones. The cause of that is not traced.

## Returning to the winner

With 6 seats and votes that are 400 ms late, 5 of 60 seeds stalled for over 3,800 ms with the old rules, and 4 with the new ones, against 0.4% in 0.5.0. The simulator had begun to charge for executing a branch again. After a round with rivals, the next
proposer first had to execute its parent again. Nodes now do that when the round ends, while the locks travel. One of 200 seeds then exceeded the limit, so the known issue is as frequent as before.

## Wrong guesses

- The first model of shared cores rounded each job's share down. Events that were a microsecond apart then stopped all progress, and each scheduled another. Three tests showed stalls that the product does not have. Shares are now exact.

## After confirmed batches

Commit 06783641, with three clusters at once on 10 cores each. The 14 faulty seats are every third one, and their load is 20,000/s or 100,000/s, against a capacity of about 20,000/s.

| seats × cores | gap, ms | builds per final block | its limit |
|---|---|---|--:|
| 4 × 1 | 1,391; 1,129; 996 | **1.22**; 1.09; 1.00 | 1.15 |
| 45 × 0.18 | 2,412; 2,368; 2,629 | 1.50; 1.48; 1.36 | 1.5 |
| the same; 14 announce their blocks and withhold the proposals | 1,862; 1,609; 1,551; 2,059 | 2.16; 1.91; 1.33; 2.39 | |
| the same; 14 withhold both | 1,404; 1,248 | 1.35; 1.64 | |

No run violated a promise. The first run with four seats missed its limit of builds. The machine's CPUs waited for their host for 10 s in that run, and for 2.3 and 0.7 s in the others. The rivals are not traced.
