# One controller per bottleneck

## The problem

Flow control had grown by one rule per failure. [findings of 0.5.0](full-size-0.5.0.md) and the first run of this release on 80 machines showed what that cost:

| evidence | cause |
|---|---|
| In the surge, one execution took 335 to 496 ms, 1.5 of 4 cores were idle, and transfers missed their block (submit to slot had a p99 of up to 1,350 ms) | The capacity was 80% of a slot, so it was about the surge's size. That is an inference: the run did not record it |
| With one slow seat of five at 250,000/s, 236,715 transfers were refused while the healthy ledgers were busy for 350 ms | Each proposer capped itself by its own noisy estimate |
| A twelvefold step needed two slots on a wide-area network | Blocks could grow only fourfold, for cold TCP connections. Sessions now warm up by themselves |
| Two constants, 95% and 40%, had been tuned until two tests passed | see below |

`cargo run --release -p tilbury-simulator --example flow_control -- 2` runs the cases of this page in virtual time. Unless a row says otherwise, a cell is the range over two seeds. The rules were switched by
[this patch](patches/flow-control-switches.patch), which applies to the commit that added that example, give or take later rebases.

## The untraced tail

`excess_over_the_ledgers_capacity_is_refused` had failed at 3,543 ms against 3,500. I printed each block's weight, the capacity at the gateways, and the latency by slot of submission, on an early form of the new code that still had the old report.

**The tail is the start of the overload, and not its steady state.** Transfers of the second and third slot had 3,556 and 3,661 ms, and later slots 2,000 to 3,300. A validator reported the *best* of its last three blocks. So the gateways kept a capacity
of 11,529, 10,143 and 9,131 while blocks could take 5,500, and the backlog reached 2.5 blocks. Those two slots are a tenth of the test's transfers, so they decide its p99. The 95% and the 40% each shortened a different queue by enough to hide that.
Putting the best of three back into the final code raises the p99 from 3,124-3,385 to 3,817-3,928.

`load_that_keeps_the_ledger_busy...` had no margin for the opposite reason: its 560 ms were 93% of a budget of 600, so the cap of 95% left part of most blocks for the critical path. Its p99 is now 1,875 to 1,931, from 2,133 to 2,194.

| tuned constant | what replaces it |
|---|---|
| 95% of the limit may be announced | The limit is a rate. With a third of the slot left, a third of the limit is left. The last part stops at the limit, so no block exceeds it by more than a batch |
| a queue of 75% of a slot, and 40% once it has lasted | One limit, which is the window's own excess of half a block. A block opens all gateways' windows at once, and their queues together must fit that excess. That also made the rule of 110% of the previous share unnecessary |

## The design

[docs/mempool.md](../docs/mempool.md#flow-control) has the rules. There are three controllers: the capacity for validators' CPU, the delivery limit for links, and the recovery window for a stall's backlog.

**Why the capacity follows the time of a block, and not only its lateness.** With execution in parts, a block is not late at all until the ledger is full. A controller that sees only lateness must admit everything until then, to take a twelvefold step.
At ten times the capacity, that is over ten blocks before the first signal. The time per transaction predicts the limit from a light load. Lateness still acts, because execution after the slot's start counts 1.5 times.

| option that was not built | why not |
|---|---|
| The proposer closes its block when its own ledger reaches the slot | It bounds one block after a change of the mix, but gateways still need a number. A part is sized before it runs, so a cost that rises thirteenfold defeats it too |
| Validators take small senders' batches first | It would make an inexact capacity harmless to small payers. A validator sees relays and not gateways, so it needs a new field that a peer can abuse |

## Each rule alone

Transfers per second are over the whole run. Each row changes one thing in the code of that moment.

| rule | case | with | without | verdict |
|---|---|---|---|---|
| best of three reports | `ledger-2x`, p99 | 3,817-3,928 | 3,124-3,385 | deleted |
| paced announcements that stop at the limit | `ledger-3x-15`, p99 | 3,514-4,224 | 4,295-4,894 | new |
| 110% of the previous share | the same | 3,923-4,104 | 3,514-4,224 | deleted |
| a limit from late batches (in the simpler form of the patch) | `links-30`, per second | 9,928-10,243 | 10,075-10,203 | deleted: the delivery limit acts first |
| late blocks lower a gateway's admission | six cases with links or stalls | equal | equal | deleted |
| proposals of up to 150% | `verifiers-2x`, per second | 7,395-7,546 | 6,195-6,244 | kept |
| 80% of the cores, against 100% | the same, p99 | 3,084-3,225 | 3,536-3,650 | kept; it costs 2% of the goodput |
| the geometric mean of limit and sample | `ledger-2x`, p99 | 3,124-3,385 | 3,101-3,434 | no gain here. It stays for the noise of real machines, which the simulator lacks |
| twice the queue after verification | the same | 3,124-3,385 | 3,205-3,272 | no gain here. It stays, because a refusal then wastes the verification, which the simulator does not charge to a gateway |
| the recovery window | `stall-links-10`, longest pause | 1,066-1,106 | 5,971-8,487 | kept |
| equal shares during a stall | `stall-links-5`, longest pause | 1,999-3,739 | 11,303-17,774 | kept |
| halving failed proposals, and asking one peer | the same | 1,999-3,739 | 2,145-3,744 | no gain here. Both ended halts on real links of 5 Mbit/s, so they stay |
| refusing by the links' rate | `links-10-surge`, p99 | 5,999-8,233 | 29,735-35,107 | kept |
| no stall allowance on links that were full | `stall-links-7`, p99 | 33,804-33,828 | 44,216-47,821 | kept |
| a recovery starts at 1,024, against 2,048 and 4,096 | `stall-links-5`, longest pause of 14, 14 and 6 seeds | 3,689 | 6,698; 7,946 | new. It ends the known issue of the first proposals |

A queue of 50, 75 and 100% gave `ledger-3x-15` a p99 of 3,281-3,682, 3,829-4,062 and 4,434-4,490, with three seeds. At 75% without the share rule, ten gateways oscillated again, and payers missed five blocks.
Counting late execution twice instead of 1.5 times lowers the p99 of an overload by 300 ms and its goodput by 4%. I kept 1.5, because a block that is not announced at all is stable up to two thirds of a slot.

## What failed

1. **Bounds instead of a sample.** My first ledger limit moved only as far as a block's upper and lower bounds required. It ratchets down under noise, and starts twice too high: a p99 of 6,385-7,204 at ten times the capacity, against 4,266-4,378 before.
2. **A longer round trip.** Five forms were tried. A batch that leaves with none in flight now measures the path's delay, and a timeout no longer removes the unused limit. With 400 ms more per round trip at 12,000/s, refusals fell from about 34,000 to none.
   The unit test's step from a cold limit needs more: multiplying the limit by the delay's ratio passes it, but one of 285 seeds then delayed the first final block on overloaded links beyond 3 s. A gain relative to the queueing delay alone cost 15% on full links,
   because the base absorbs other gateways' queues. So `longer_round_trip` stays open.
3. **Jitter** of 300 ms per message still looks like a queue: half of 12,000/s is refused. The minimum of four echoes recovers most of that, but cost 12% and 1.5 s of p99 on full links. It is in the patch.
4. **A region test failed at 2,414 ms against 2,000**, and I suspected the delivery limit, then the recovery window, then the fetch mode. None mattered. A gateway on starved links reported its *target* delay, 155 to 331 ms, while its echoes took seconds, so payers did not move.
   The old code had the same fault, and passed with that seed. The gateway now reports the age of its oldest batch in flight. That alone made payers copy transfers on links that were merely full, and cost 10% there, so it is limited to the time since the last timely echo.
5. **On real processes, an idle chain's capacity fell to 18,000** where 55,000 fit, because a few cold verification jobs set the cost. They now count only once they take a twentieth of a slot.
