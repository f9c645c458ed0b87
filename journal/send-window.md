# One send window instead of the rates of admission

## Problem

Flow control gave way long before the machines did. A gateway had a total rate, another rate for a stall, a rate of repetitions, and a rule that
refused everything while four relay echoes were late. Validators paced their verification after a stall. None of these followed what had arrived.

| evidence on e9de842 | cause |
|---|---|
| With 20,000/s and one degraded region, 0.4 to 1.1% were refused while validators used 0.45 cores. The echo rule also fired in 6 of 31 capacity runs. | A late echo refused, where it should have delayed. |
| After a stall of 30 s at 3,000/s, the backlog took 9.6 s, and 73,460 transfers were sent again. | The 1,000/s of a stall was per gateway, so five gateways broadcast everything. |
| Links of 30 Mbit/s carried 7,500 of a possible 14,000/s in the first 18 s of an overload. | Nothing bounded what was in flight. |
| At 30,000/s, 100 gateways finalized 84% of the load, and 200 about half. | Each sent 23 batches per slot, and a block names 2,048. |
| A step to 100,000/s on one core refused up to 5.9%. | Two blocks that touched new memory lowered the capacity. |

An earlier trial on the stall had shown the direction. Without repetitions, the backlog took 9.5 s, and a resumed seat fetched 13,710 batches instead of 2,098.
With a window of two blocks it took 7.1 s and 555 batches, but 1,252 transfers were refused, and any peer could inflate the count.

## Design

[mempool.md](../docs/specification/mempool.md#flow-control) has the rules. No message changed, so nodes of e9de842 interoperate. The rate of one sender stays,
because it isolates senders and admits nothing. So does the rate above which a gateway uses relays, which only selects a route.

| option that was not built | why not |
|---|---|
| A delivery limit per relay | With a full upload of its own, a gateway would still send a batch to each of 45 relays: 6 s of queue at 5 Mbit/s. |
| Acknowledgements from distant validators | They would also show a relay's full distant links, which an echo does not. But e9de842 reports an unknown message as invalid. The validators' limit from late batches stays for that case, and so does the gradual growth of proposals for cold TCP connections. |
| Refusing by the age of the queue's head | At ten times the capacity, 7 s of backlog is accepted before the age shows it. |
| A share of batches from the recent blocks' counts | A step from idle overflows the first three blocks. The number of peers without a seat is known in advance. False peers can lower the share to one flush per slot, which adds up to 87 ms. |
| Relays that merge submissions | A gateway could no longer recognize its batches by digest. |
| `queued` for every client, or on a query parameter | Released clients fail to decode it, and released gateways refuse an unknown query. A header passes both. |

## Each part alone

The simulator, 15 seats unless the row says otherwise. "Without" switches that part off in the final code, and restores no old rule. "Before" is 18cb3b5,
which also lacks the announcement of a block's contents.

| part | measure | before | without | with |
|---|---|--:|--:|--:|
| Delivery limit | transfers/s on overloaded links; 3, 2 and 3 seeds | 7,463 to 8,587 | P4 fails | 9,686 to 10,349 |
| | p99 of `national-region-failure`, seeds 0 and 2 | 2,155; 2,238 | 2,084; 2,318 | 2,083; 2,050 |
| Window of two blocks | batches requested in `stall`, seed 0 | 41,128 | 60,046 | 3,696 |
| Longer queue in a stall | refused after a stall of 10 s, with 200 ms of extra delay | | 7,524 | 0 |
| Share of batches | 4 seats, 24 gateways, slots of 8 s | | the backlog grows | p99 of 2.03 slots |
| Proposals above the verifiers' capacity | 4 seats, transfers final in an overload of the verifiers | 133,000 | | 165,000 |

200 gateways at 30,000/s have a p99 of 1,887 ms. The first version of that scenario passed before the change too, because each gateway got only five
submissions a second.

The window does not change a surge in the simulator: 2,141 to 2,143 ms before and after at a third of the size, and 2,100 to 2,144 for the first 4 s at the full
250,000/s. The model has no page faults, contention or TCP windows. For the same reason, reporting the best of three blocks has only a unit test.

The costs: 4% more bytes at 20,000/s, because more batches take a relay. After a stall, 2.6% of the block entries are copies instead of 0.2%, because
a gateway cannot see a retry that waits in another gateway's queue.

## Tuning, and what failed

Transfers/s on overloaded links, each row on top of the previous one:

| change | seeds | result |
|---|--:|--:|
| a target of 200 ms, and a limit that starts at 1,024 | 2 | 8,799 to 9,635 |
| 150 ms; a decrease in proportion to the excess delay; the delivery delay counts what is in flight (only together) | 6 | 9,641 to 10,029 |
| *rejected:* batches of up to a quarter of the limit | 4 | 9,247 to 9,625 |
| a start at 512 | 4 | 10,148 to 10,303 |

- **Admission at 95% of the verifiers**, as planned, lost. A window bounds the backlog and not the rate, so larger proposals saturate the verifiers
  at 80% too. In an overload, 95% finalized 167,000 transfers at a p99 of 3,269 to 3,427 ms, and 80% finalized 164,600 at 2,729 to 2,911.
- **Saturated verifiers starved an origin**, because the shortest queue went first: a p99 of 5,261 to 5,513 ms. Pure age gave 3,268 to 3,338, but lets a
  flood delay everyone. Age with a penalty for the queue's length gave 3,282 to 3,398.
- **The longer queue first shrank by an eighth per finalization.** A stall ends with three finalizations in a second, so 1.1% were refused. It now lasts as
  long as the stall did.
- **It also ended with an empty queue.** But payers move a backlog from slow gateways to such a one, which then refused it: 3,868 transfers in one run of `stall` with 45 seats
  on a saturated machine. In the simulator, with 7 seats and processors that are 5 or 10 times slower for 20 s after the stall, four runs refused 48 to 4,653. Without that condition they refuse none.
- **A wrong guess about the first refusals:** the capacity had fallen from 37,628 to 5,980, because validators took the fetches after the stall for full
  links. A recovery no longer counts there, which was right but removed few refusals.
- **A fixed delay looks like a full link.** With 400 ms more per echo, the limit would stay at its minimum. The delay at the minimum now becomes the base of the target.
- **Random delays still do.** The base is the lowest delay seen, so jitter counts as a queue. With 7 seats and up to 500 ms of random delay per message for 20 s after a stall,
  the simulator's median latency in those 20 s was 13,450 ms instead of 1,444. That may be why 45 seats on a saturated machine needed a median of 17.2 s after a stall, where
  e9de842 needed 9.6 s. That release violated P4 in its run and this one did not, so the limit was left as it is. The minimum of several echoes is the usual filter, and was not tried.

## Real processes

`bench` with the reference delays, plain transfers, 20 terminals and no handoff. All processes shared 4 cores of a busy machine. Three runs each, alternately.
The new builds also have that day's changes to the slot's critical path and to the SDK.

| run | | e9de842 | new |
|---|---|--:|--:|
| 5 seats and 5 gateways at 8,000/s. A region has 8 Mbit/s for 8 s, three times, and then dies for 15 s | refused | 2,934; 3,890; 4,377 | 0; 0; 0 |
| | p99, ms | 2,938; 2,960; 2,347 | 2,139; 2,091; 2,072 |
| | maximum, ms | never | 4,432; 4,470; 4,698 |
| 7 seats and 5 gateways at 3,000/s, and 3 seats paused for 30 s | seconds until each second's p99 is below 2,000 ms | 4; 4; 4 | 3; 3; 4 |
| | cores per validator | 0.090; 0.089; 0.092 | 0.063; 0.065; 0.070 |
| twice the block limit for 15 s, one run | p99 of the accepted, ms | 2,837 | 2,560 |

The full `national-region-failure`, with 15 seats on 32 idle cores, refused nothing but missed its target: 2,317 ms in one run. The excess is in the first
2 to 4 s of each episode, [probably from the region's proposers](starved-proposer.md).

## A saturated machine

`reference` and `stall-reserved-cores` put 65 nodes and 60,000 terminals on 32 cores. Both are worse than with e9de842. In `reference`, the whole excess is in the seven seconds after
the election, while every terminal verifies the new set. There the validators together use 12 to 19 cores instead of 11 to 15, and the p99 of `submit_to_slot` is 894 to 1,103 ms instead of
874 to 878. So transfers miss their slot, and we suspected that late echoes lower the delivery limit. Two changes were built, and [one patch](patches/low-load-minimum-and-late-proposal.patch) has both:

- The limit's minimum is 1,024 instead of 256 once a gateway's load has been below 1,000/s for 3 s.
- A proposal after a lost slot has at most a quarter of the capacity, because over 20 backups on saturated validators had built rivals of full size at once.

Three alternating runs on an idle machine without IFMA; the changes were measured only together:

| | c1a6f94d | with the patch |
|---|--:|--:|
| `reference`, p99 | 2,637; 2,011; 2,190 | 2,314; 2,232; 1,936 |
| `national-region-failure`, p99 | 2,179; 2,259; 2,579 | 2,158; 2,226; 2,285 |
| `stall-reserved-cores`, p50 | 20,198; 13,491; 17,485 | 19,379; 20,096; 14,797 |
| the same, refused | 2,988; 0; 0 | 447; 0; 0 |
| the same, violations of P4's limit for trailing | 2; 0; 2 | 2; 5; 1 |

Every median with the patch is within the range without it, so it was **rejected**: it adds a rate, a duration and a special case for no demonstrated gain. The cause of the excess
remains unknown. An earlier form exempted a low load from the limit entirely, and starved retries.

The suspicion was then tested directly, by switching off each rule that can hold back or divert a gateway's batch. These are rotating runs of `reference` for 54 s:

| b9d3ef51 | p99 |
|---|--:|
| unchanged | 2,146; 2,138; 2,637 |
| relays only above 4,000/s, as in e9de842 | 2,322; 2,149; 1,942 |
| an upload never counts as full | 2,024; 2,202; 1,974 |
| both, and a delivery limit of at least 8,192 | 2,173; 2,086; 2,027 |

The slow seconds remain in the last row, so **the delivery limit and the relays are not the cause**, or not the only one. The window of two blocks, the larger verification groups and
the SDK's hedging were not tested.

The [soak](soak.md), the [promise check](promise-check.md) and the [reproductions](reproductions.md) used 5cc0b29b, which is not in the history. Its nodes are those of b9d3ef51 with this patch.

### More switches

[A second patch](patches/reference-switches.patch) switches off announcements (A), hedging (H), and the whole send window with the relays' triggers (W). B restores the standing connection's heartbeat
of 58 s, because 40 s after the terminals connect is near the handoff. `reference` for 54 s, in random order and alternating with e9de842:

| | p99 | p99 of `submit_to_slot` | p99 of `justified_to_final` |
|---|--:|--:|--:|
| e9de842 | 2,557; 2,056; 2,022; 2,168; 2,104; 2,086 | 1,019, then 886 to 894 | 811 to 938 |
| f72f3523 | 2,734; 2,158; 2,266 | 1,404; 1,011; 1,051 | 779 to 822 |
| A | 2,371; 2,622; 2,067 | 1,145; 1,367; 921 | 760 to 823 |
| B | 2,336; 2,272; 2,112 | 1,091; 1,071; 931 | 787 to 818 |
| A, B, H and W | 2,037; 2,064; 2,213 | 908; 914; 1,066 | 774 to 790 |

With all four, the p99 is within the range of e9de842, but `submit_to_slot` is still longer, and the ranges overlap too much to name a cause. Consensus is not slower. H and W alone are the next to try.

A profile with 21 seats on six saturated cores showed no new hot function. Its 23% more samples in the driver were a wrong lead: that run had a longer start.
