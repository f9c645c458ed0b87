# Fair admission

## The problem

In 0.5.0, a gateway refused by the weight that a sender had unsettled there, against eight times the free room. That separates one large sender from the rest, and nothing else.

| case | effect in 0.5.0 |
|---|---|
| a flood from 100,000 accounts | 67% of the small payers' transfers were refused, as many as of the flood's. The payers' p99 was 3,690 ms at 1.5 times the capacity, 5,315 at 3 times and 6,410 at 10 times |
| 200,000 forged transactions per second in one account's name | 72% of that account's valid transfers were refused |
| a refusal | about 2.5 µs, because the transaction was first decoded and hashed. At ten times the capacity, it took 0.7 s |
| one gateway whose own CPU was the limit | nothing was refused, and submissions waited 1.8 s |
| 14 accounts without funds | filled the list of transactions that wait for funds |

Three special cases served large senders: a rate limit with delayed queues, the share factor, and an exemption of the largest sender's weight. They had eleven constants.

## The design

One number per sender, its rank, orders the queue and decides admission (`docs/mempool.md`). A transaction is admitted if what would leave before it takes less than three quarters of a slot.
That limit is measured: it is what the gateway has just sent. So it needs no estimate of the capacity, and a later controller can delete the backlog's limit without touching fairness.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| What is a sender's size? | its decayed weight, at this gateway or in final blocks | *Its unsettled weight at this gateway.* 50,000 accounts with 7.5 transfers/s over ten gateways have 0.75/s at each, which is less than a shop's one. |
| Which transactions of other gateways count? | the executed ones of final blocks | *Peers' batches* are 2 s earlier, but a gateway does not verify them, so any peer could demote any account. *All of a block's* include skipped ones, which can name any sender. |
| How is it stored? | a four-way cache of tagged 8-byte cells | *A count-min sketch* with two rows of 512,000 would give 1% of the payers a flooder's count for good (calculated). *A hash map* needs a pass per slot, and HTTP threads could not read it. |
| Who gets room above the limit? | whoever has little queued before it | *Headroom that falls with the rank.* The free room swings by a block with each proposal, so neighbouring ranks would need a block between them, per gateway. It was not built. |
| How is a refusal cheap? | the mempool publishes the refused rank, and HTTP threads look up the sender | *One free weight* would refuse small payers with the flood. *A penalty per connection* would punish everyone behind an edge. |
| The waiting list | a holding's limit is inversely proportional to the list's length | *Half of the remaining room* shrinks geometrically. *Displacing* breaks an acceptance. |

## What failed

The figures are from virtual time: `fairness.rs`, with blocks of 16,384 and 4,370 flooding accounts, and the simulator's `overload.rs`.

1. **Priority in the queue was not enough.** The send window held two blocks, which validators take in the order of arrival, so a payer missed two blocks. Large senders now fill the window
   only up to the slot's age plus a fraction of a block, and payers miss at most one. The admission limit had an excess of 0.8 blocks. The gap of 0.3 became a queue of three slots at each of ten gateways, so both are 0.5.
2. **A gateway without a backlog saw an empty window**, because no origin counts for more than itself. It then sent a whole window. It now solves for its share.
3. **Ten gateways took the same room.** A block opens all windows at once. The backlog after a proposal swung between 8,000 and 34,000, and payers missed up to five blocks. My first guess was that flooders decayed to the
   lowest rank between their bursts. A decay of a sixteenth instead of an eighth plus one did not end the swing. Limiting a gateway to 110% of its previous share did: the backlog stayed at 8,000.
   That rule alone made a lone gateway need many slots after a stall (2,479 of 12,000 transfers in eight blocks), and raised the simulator's p99 to 5,600 ms. So the share includes what the last block left unused.
4. **An eighth for the oldest transactions starved neighbouring ranks.** The simulator's four senders straddle two ranks. Over four seeds, the worst p99 was 3,760 ms with an eighth, 3,860 with a quarter and 3,470 with half.
   A queue of a whole slot gave 3,619 ms with one seed, so it is three quarters. With later changes to the rounds that gave 3,543 ms, and an excess of 0.4 blocks 3,501, so a queue that has lasted a slot
   is now limited to 40%. The measurements below precede that.
5. **A minimum queue of a sixteenth of a block** is many slots on links of 7 Mbit/s. The p99 after a stall of 30 s was 45.9 s against a limit of 40. The minimum is now also at most the delivery limit.

## Measurements

Four seats have one core each, and two gateways two each, on a quiet AMD EPYC without IFMA. The floods last 10 s and are not retried. *Before* is 1f9c8c66, which already has the faster signatures. The builds alternated, and each
figure is one run. The changes were measured together, but the first four rows involve neither the screen nor the read queues.

| flood | figure | before | after |
|---|---|---|---|
| 50,000 accounts, 250,000/s; 500,000/s | refused of 500 payers with a mean of 1/s | 44%; 64% | 1.2%; 1.0% |
| | p99 of the payers that retry, ms | 4,694; 5,882 | 3,214; 2,845 |
| | goodput, 1,000/s | 113; 98 | 97; 105 |
| the same, 300,000/s, with the retrying payers behind edges | refused | 53%, 53%, 53% | 2%, 9%, 10% |
| | p99, ms | 10,803, 10,170, unresolved | 3,366, 4,448, 4,314 |
| | goodput, 1,000/s | 101, 102, 97 | 110, 76, 83 |
| one account, 600,000/s | p99, ms | 1,894, 1,995, 1,986 | 2,582, 2,955, 2,814 |
| | goodput, 1,000/s | 108, 103, 100 | 220, 195, 204 |
| overdrafts of 1,000 accounts, about 800,000/s | p99, ms | 4,384, 3,891, 4,362 | 2,733, 2,773, 2,683 |
| | goodput, 1,000/s | 176, 177, 171 | 165, 147, 158 |
| `mempool_benchmark 500000 2000000` | the gateway's cores on the replica's thread | 0.219, 0.235, 0.248 | 0.233, 0.272, 0.263 |

The first row has one run per build, because the other two exceeded the script's time limit with both builds. Its flood accounts get only two transfers per second each, so a payer with random arrivals sometimes has their rank.
One account can now use the whole chain, and the others pay for that with a missed block. The replica's thread costs 12% more at the median. In one local run, the whole difference was the counting of final blocks, at about 28 ns per transfer.

## What remains

- **A payroll on full links.** With links of 100 Mbit/s and a file of 150,000 rows, 3.2 to 4.2% of the other senders' transfers were refused in three runs on a busy machine, against 1.3% in one run before. Giving them the links' whole slot as their
  queue limit gained nothing measurable. The deleted rate limit kept the payroll at half of the links, which is the likely cause.
- After a stall of 30 s on links of 10 Mbit/s, the longest pause was 7.2, 5.0 and 3.9 s, against 4.3, 3.8 and 8.7 s before.
- **The start of a flood that is spread over many gateways.** Until its blocks are final, each gateway sees accounts that look like shops. With ten gateways and ten times the capacity, payers were refused for six slots and missed up to
  seven blocks. With two gateways, or at 1.5 times the capacity, none was refused. Gateways could verify samples of peers' batches, or validators could report large senders.
- A sender can no longer park 100,000 transactions at a gateway. It gets the window and three quarters of a slot, and its client retries the rest.
