# A flood harms only those who cause it

This continues [fair admission](fair-admission.md) and [flow control](flow-control.md). [overload-results.md](overload-results.md) has the acceptance runs.

## The problem

| evidence | cause |
|---|---|
| On 80 machines, a flood of 50,000 accounts gave the other payers a p99 of 26 s | Max-min fairness per account gives everyone the flood's 5 transfers/s. About 60% of those payers' transfers come from accounts that send more (calculated from their Zipf distribution). The rule worked as designed, and was the wrong rule |
| On one-core seats, 8 to 17% of small payers' transfers were refused | see below |
| Payers that were not refused missed two to seven blocks | Validators took the backlog in the order of arrival, and it is up to two blocks, or more when ten gateways fill the same opening |

**The untraced gap between 1.2% and 8 to 17%.** I gave the virtual-time cluster of `tests/mempool/cluster.rs` groups of payers with random arrivals. With two gateways and 1.9 transfers/s per flooding account, it refused 9, 19 and 23% of them at 1.5, 3.5 and 10 times
the capacity. With 5 per account and one gateway each, it refused 0 to 0.4%. A usage decays by 1.33/s *at each gateway*, so two gateways forget an account faster than it is served, and only final blocks raise it, by 0.57/s. The result thus depends steeply on the
margin above 1.33/s. The earlier run had a higher goodput and another generator. That is the mechanism; I did not rebuild 8ef48e7f to show that it explains the whole gap.

## The design

1. **A usual rate.** Each sender has a mean weight over the last eight final blocks without an overload. It freezes during one, so a bank keeps its rate, and only those whose rate has risen are refused.
2. **Classes that do not count against each other**: usual, idle and other senders. An idle one is the payer of once a day, who has no history.
3. **Deferrable batches.** A gateway marks the batches that may wait, the relay repeats the mark, and it adds 2,048 arrivals to a batch's sequence number. Selection and verification needed no other change.
4. **A limit from late rounds**, [below](#late-rounds).

The last entry rejected a priority at validators, because a peer can abuse it. Marking what may *wait* cannot be abused: a peer that marks nothing has today's behavior.

| option | why not |
|---|---|
| Count refused attempts, or verify a sample of them | One forgery among 500 valid transactions locks out its victim |
| Verify and count every attempt of small senders | A replayed or retried transaction would raise its sender's usage |
| Divide the usage by the usual rate, as in weighted fair queueing | One account that sends half of the capacity for 10 s would then equal the small payers |
| Let the usual rate speed up the decay | A flood that starts gently would keep the lowest rank. The rank within a class stays absolute, so the worst case is the old rule |
| A longer queue for idle senders, so that none can be refused | Built. Refusals of occasional payers fell from 4.9 and 7.3% to 0.3 and 0.4% before the marks existed, and by nothing after. A flood of millions of accounts would fill it with ten blocks |

## Each step alone

Virtual time, a chain of 21,845/s, and the first 15 s of a flood. A cell is the percentage refused, and the percentage that missed two or more blocks. *Thin* is 3.5 times the capacity from accounts that get 1.9/s at two gateways. *Spread* is 5 times the capacity from accounts that get 5/s,
and each uses all of ten gateways. From the third row on, a batch takes 125 ms. The bank sends 1,000/s.

| after this step | thin: shops | thin: bank | thin: shops without a history | spread: shops | spread: occasional | spread: bank |
|---|---|---|---|---|---|---|
| before | 18.5; 31 | 86; 55 | 16.9; 31 | 11.7; 33 | 6.0; 22 | 80; 31 |
| classes | 0.3; 43 | 0; 40 | 18.6; 41 | 0; 29 | 4.9; 26 | 0; 24 |
| marks | 0.1; 0.1 | 0; 0.7 | 17.5; 14 | 0; 1.3 | 0.1; 1.8 | 0; 2.6 |
| the urgent rate follows the gateway's share of the backlog | 0; 0 | 0; 0.8 | 18.3; 13 | 0; 1.4 | 0.2; 6.7 | 1.3; 10 |
| twice the queue for small submissions of small senders; idle after 3 s | 0; 0 | 0; 0.8 | 0.3; 42 | 0; 1.4 | 0; 6.2 | 1.3; 9.8 |
| a quarter of the urgent rate for the other classes, in place of a fourth class | 0; 0 | 0; 0 | 0.3; 40 | 0; 1.5 | 0; 8.1 | 0; 3.8 |

The fourth row looks like a loss. At ten times the capacity it lowered the shops' late transfers from 20% to 0.1%.

What failed: marking only once a gateway *sees* a backlog of a quarter block. Ten gateways each sent that much before they saw the others', and 34% were late instead of 20%. Half of the urgent rate for the other classes made the bank's figures 2.5 and 16%.

Two cases stay open as known issues. A shop without a history is statistically close to a thin flood's account. And an account's first transfer at each of ten gateways is an occasional payer's, until a block shows it.

## A stale cost of signatures

On real processes, the capacity stood at 7,000 to 18,000 before a flood, where 55,000 fit, and a flood of holds got 5,750/s for its whole length. The cost of signatures was updated only while verification took a twentieth of a slot, so one cold sample stayed for ever.
A block that verifies in less time is now a lower bound, as for the ledger.

## Late rounds

With the classes, the run on 80 machines refused none of the other payers, at a p99 of 3,965 ms. But finality took 1,955 ms from the slot instead of about 1,000, and 58% of the blocks lacked their parent's attestation. The reports time only the ledger and the verifiers.
The validators' links were near their ceiling, hosts withheld cores, and a proposal may exceed the capacity by half.

A missing attestation is on the chain, so every node sees the same signal without a message. Two such rounds of full blocks set the capacity to 90% of their mean. Light blocks never lower it, because a fault or a long path makes those late.

The simulator's `surge` example, with 600,000/s for 30 s on ten noisy seats, and five seeds ([the patch](patches/flood-harness.patch)):

| decrease; increase per round | goodput, 1,000/s | median time from the slot to final, ms | rival blocks |
|---|--:|--:|--:|
| no limit | 230-245 | 1,483-1,714 | 5-11 |
| 10%; 2% | 218-255 | 1,171-1,376 | 2-8 |
| **10%; 1%** | 203-239 | 1,012-1,167 | 1-7 |
| 15%; 2% | 209-238 | 1,030-1,437 | 1-8 |
| 15%; 1% | 168-237 | 985-1,167 | 2-8 |
| 20%; 2% | 173-232 | 987-1,377 | 3-7 |

The longest time hardly changed, at 2.0 to 4.5 s. It is the flood's start: the gateways together send about two blocks before they see each other's batches, and verifying those delays the first rounds. Pacing each gateway by its share would address that, and was not built.

A review then found that one faulty proposer makes two rounds late: it omits its parent's attestation, and delays its own block. From a tenth of the seats, that would hold a busy chain at half of its capacity. The limit now needs three, which takes two adjacent proposers.
**Every figure here and in the results is from the form with two**; the form with three reacts one block later, and has only passed the tests. Judging by the node's own attestation, and not the block's, would remove the rest, and needs a new input from consensus.

## A longer round trip

A queue delays each batch differently, and a longer path delays all alike. So eight echoes within 30 ms of each other set the base delay, and scale the limit with it.

| form | refused in the unit test, of 10,000 | simulator, full links |
|---|--:|---|
| before | 3,299 | `stall-links-7` has a p99 of 35 to 38 s |
| scale whenever the base doubles the target | 0 | 37 to 64 s |
| scale both ways | 264 | not run |
| undo the timeouts of echoes that arrive | 1,937 | with the second form, `links-30` loses 7% |
| that, and a slow start | 0 | one pause of 16 s |
| **eight equal delays** | 0 | equal, within the seeds' range |

My first form required the delays to equal the known base. It passed the unit test, and real nodes still refused 225 and 360 transfers. Their log showed why: the batch that crosses the step has half of the new delay, and sets a wrong base. Equal delays far above the target now count too, and two runs then refused 0 and 150.
Jitter still looks like a queue, and is now a known issue with a test.

## A regression that was not mine

`full_links_collapse_finality` failed three times of three, and passed on the day's first commit. I suspected the new classes. With every datagram dropped, the same build passed twice, so the cause was the new segments: a gateway's echo arrived while the other copies were lost.
The network now suspends segments on all paths.

## Rules that were deleted, and one that was not

The rule that small senders may use the whole window is gone, with the pull of as many old transactions that it needed. The minimum queue after a long base delay looked redundant after the change above. Without it the unit test refuses 160 and 1,223 transfers, so it stays.
This work added more constants than it removed.
