# One controller per bottleneck

## The problem

Flow control had grown by one rule per failure. The first run of this release on 80 machines, and runs with a slow seat, showed what that cost:

| evidence | cause |
|---|---|
| In the surge, one execution took 335 to 496 ms, 1.5 of 4 cores were idle, and transfers missed their block (submit to slot had a p99 of up to 1,350 ms) | The capacity was 80% of a slot, so it was about the surge's size. That is an inference: the run did not record it |
| With one slow seat of five at 250,000/s, 236,715 transfers were refused while the healthy ledgers were busy for 350 ms | Each proposer capped itself by its own noisy estimate |
| A twelvefold step needed two slots on a wide-area network | Blocks could grow only fourfold, for cold TCP connections. Sessions now warm up by themselves |
| Two constants, 95% and 40%, had been tuned until two tests passed | see below |

`cargo run --release -p tilbury-simulator --example flow_control -- 2` runs the cases of this page in virtual time. Unless a row says otherwise, a cell is the range over two seeds. The rules were switched by
[this patch](patches/flow-control-switches.patch), which applies to 870baa6f.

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

[usual-rates.md](usual-rates.md) continues this entry. [docs/mempool.md](../docs/specification/mempool.md#flow-control) has the rules. There are three controllers: the capacity for validators' CPU, the delivery limit for links, and the recovery window for a stall's backlog.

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

## Before and after

*After* also has the earlier announcements and the changes of the relays that landed meanwhile. `slow-14-of-45` gains mostly from the former, I expect; I did not separate them. A stall's 30 s are in its p99.

| case | per second | after | refused | after | p99 | after | longest pause | after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `both-5x-15` | 8,415-8,473 | 8,634-8,821 | 499,606-504,534 | 491,958-500,202 | 4,542-4,688 | 3,641-3,730 | 1,064-1,089 | 1,088-1,113 |
| `both-full-15` | 10,567-10,833 | 10,567-10,833 | 0 | 0 | 1,949-1,959 | 1,947-1,951 | 814-864 | 813-851 |
| `ledger-10x` | 5,932-6,063 | 6,753-6,754 | 1,011,814-1,015,567 | 986,098-999,598 | 4,266-4,378 | 3,981-4,681 | 828-883 | 943-979 |
| `ledger-2x` | 5,657-5,813 | 6,423-6,538 | 110,677-112,156 | 92,723-96,988 | 3,252-3,292 | 2,908-3,115 | 850-916 | 965-1,034 |
| `ledger-3x-15` | 5,853-5,875 | 6,539-6,563 | 221,624-223,148 | 207,094-207,252 | 3,816-3,927 | 3,357-3,468 | 913-925 | 891-943 |
| `ledger-full` | 10,590-10,667 | 10,590-10,667 | 0 | 0 | 2,133-2,194 | 1,813-1,833 | 815-913 | 850-852 |
| `links-10-surge` | 2,055-2,133 | 2,096-2,099 | 248,480-248,624 | 244,594-251,067 | 5,201-6,791 | 5,864-6,082 | 961-1,049 | 1,040-1,086 |
| `links-30` | 10,323-10,372 | 10,139-10,258 | 59,552-64,462 | 60,062-71,198 | 3,542-3,661 | 3,444-3,520 | 927-1,005 | 930-976 |
| `links-delay` | 8,566-8,594 | 10,378-10,531 | 33,781-35,585 | 0 | 5,512-5,562 | 2,957-3,007 | 1,188-1,240 | 1,106-1,142 |
| `links-jitter` | 5,362-5,454 | 6,148-6,355 | 90,834-95,000 | 75,625-81,067 | 6,176-9,826 | 6,771-6,868 | 926-1,041 | 940-1,038 |
| `mix-4x` | 8,034-8,253 | 7,683-8,061 | 52,596-54,269 | 55,618-58,660 | 5,663-5,806 | 5,395-5,721 | 1,190-1,255 | 1,368-1,670 |
| `region` | 6,438-6,496 | 6,461-6,491 | 0 | 0 | 1,963-1,979 | 1,917-1,926 | 846-872 | 834-846 |
| `slow-14-of-45` | 6,296-6,337 | 6,292-6,301 | 0 | 0 | 2,815-3,575 | 2,064-2,125 | 1,769-1,827 | 1,325-1,330 |
| `slow-3-of-15` | 6,458-6,491 | 6,447-6,497 | 0 | 0 | 1,867-1,876 | 1,869-1,872 | 802-870 | 799-821 |
| `stall-3000` | 2,871-2,878 | 2,871-2,878 | 0 | 0 | 1,834-1,838 | 1,833-1,837 | 791-796 | 788-797 |
| `stall-links-10` | 1,650-1,651 | 1,650-1,651 | 0 | 0 | 31,366-31,370 | 31,272-31,301 | 983-1,076 | 971-983 |
| `stall-links-5` | 835-1,123 | 951-1,141 | 113,179-128,863 | 113,550-124,392 | 34,887-35,228 | 36,674-40,261 | 2,234-3,263 | 2,629-3,045 |
| `stall-links-7` | 1,066-1,099 | 1,213-1,246 | 184,004-185,163 | 172,767-173,871 | 36,594-38,069 | 33,338-35,720 | 1,488-1,731 | 1,216-1,333 |
| `starved` | 4,644-4,922 | 4,597-4,660 | 5,040-11,185 | 9,362-10,033 | 2,897-3,022 | 2,441-2,694 | 868-910 | 861-907 |
| `step-12x` | 35,899-36,653 | 35,901-36,655 | 0 | 0 | 1,947-2,065 | 1,874-1,892 | 791-811 | 792-819 |
| `verifiers-2x` | 7,239-7,429 | 7,417-7,496 | 72,392-78,664 | 71,046-74,830 | 3,057-3,058 | 3,084-3,109 | 1,143-1,173 | 1,128-1,221 |

The files of flow control had 47 constants and have 35. A change of the mix gained nothing: the backlog that was accepted at the old cost must still be executed.

On 80 machines, with every other change of that day, the surge to 250,000/s had a p99 of 2,107 ms, from 2,779. That is one run each.

## Real processes

Four seats and two gateways on a quiet AMD EPYC, with three alternating runs per build. *Before* is 12b7f784. *After* is 60749bc3, which also has the earlier announcements. In the floods, a seat has one core, and 50,000 accounts send for 12 s.
The *small payers* are 500 other accounts with random arrivals of 1/s each, which do not retry. The generator reached only about 500,000/s of the planned 1,200,000.

| case | figure | before | after |
|---|---|---|---|
| 20,000/s to 250,000/s at once, 4 cores | refused | 0; 0; 0 | 0; 0; 0 |
| | the worst second's p99, s | 2.2; 2.2; 2.2 | 2.0; 2.0; 2.0 |
| 330,000/s | goodput, 1,000/s | 82; 89; 90 | 94; 92; 100 |
| | deviation of the block size over its mean | 0.18; 0.14; 0.32 | 0.05; 0.18; 0.13 |
| | small payers refused, % | 28; 20; 23 | 16; 16; 14 |
| about 500,000/s | goodput | 87; 82; 96 | 95; 94; 104 |
| | small payers refused, % | 23; 23; 18 | 16; 11; 8 |
| 500,000/s with retries, 1,100,000/s in all | goodput | 78; 93; 96 | 94; 90; 93 |
| | small payers refused, % | 25; 19; 17 | 17; 17; 16 |

After the change, no pause exceeded 1.1 s, no node 1.1 GiB in a flood, and the p99 was normal 1 s after each flood.

**The small payers miss their target by far, in both builds.** Each flood account gets 1.9 transfers per second here, and usage decays by 1.33. So the refused rank stays as low as a payer's random bursts for the whole flood. That is my calculation; a chain of 250,000/s
gives each account 5 per second. [The earlier measurement](fair-admission.md) had 1.0 to 1.2% with another generator, and I have not traced the difference.

The Zipf payers of `bench` had a p99 of 8 to 12 s in both builds. Their latency falls by a second with each second of the flood, so some of them, presumably the largest, get nothing until it ends. A rank remembers about 12 s of traffic, and the flood's accounts never reach theirs.

## A payroll on full links

One transaction of 16,384 legs filled the delivery limit until its echo, timed out after 100 ms, went to three relays, and lowered the limit to its minimum. It now travels beside the limit, one at a time, with a timeout in proportion to its size, and other batches avoid its relay.
With 10 validators on links of 100 Mbit/s, 5,572 of 60,075 other transfers were refused before that change, at a p99 of 2.9 s. After it, none of 58,725 was, at 1.6 s. The payroll took 20 s in both. Each is one run on a busy machine.

## The SDK's failover

One failed status request sent all retained transactions to another gateway. A refusal as overload, or a timeout while submissions are still accepted, now shows that the gateway is alive, so they stay until one is overdue. A silent gateway fails over as quickly as before.
Asking the gateway whether it has `queued` them was rejected, as [for edges](unverified-work.md): one that is cut off says so too.

## The start of a flood from new accounts

This was not fixed. An account's first transfers look like a small payer's, and with 50,000 accounts at ten gateways those alone are several blocks. Two ways out were considered, and neither was built:

- *Counting refused attempts* would show a flood within a second. They are unverified, so forgeries could again lock out the account that they name.
- *Preferring senders with a history* would pass the test, whose payers have one. A real payer of one transfer a day has none.
