# Should a header commit to its parent's receipts?

## Problem

With 100 million accounts, [the parts](execution-in-parts.md) left 191 ms of a surge's execution after the slot's start. Validators idled 1.25 of 4 cores while their threads waited for 2.7.

The traces show a loop rather than a burst. The next proposer receives a block, executes its rest, hashes its state, and executes its own block. I estimate that at 100 + 130 + 335 ms of a slot of 750 for a median seat,
and more than the slot for a slow one. The ledger ran only 1.3 times as fast as one core, against 2.6 times without verification beside it.

## The other design

With *deferred execution*, the child's header has the receipts root. A block is proposed and voted for after its checks, and executed afterwards. [The patch](patches/deferred-execution-with-parts.patch) applies to 5b7bb56c, and has a switch in
`TILBURY_EXPERIMENTS` for each row below. It is for timing only: its receipts root is unauthenticated, and it cannot cross a handoff.

The p99 in ms at the quartiles of 16 seeds, in [the simulator's surge](confirmed-batches.md#result):

| design | switches | `saturated` | mean p50 | `withheld` |
|---|---|---|--:|---|
| parts, before | `rootfirst,old-limits,unconfirmed` | 2,219; 2,391; 2,934; 3,921 | 1,823 | 1,877; 2,016; 2,048; 2,818 |
| **parts** | | 1,935; 2,117; 2,165; 2,330 | 1,567 | 1,862; 1,971; 2,001; 3,200 |
| deferred, without parts | `deferred,noparts` | 2,011; 2,080; 2,125; 2,866 | 1,568 | 1,980; 2,014; 2,033; 3,098 |
| deferred, with parts | `deferred` | 1,901; 2,025; 2,036; 2,118 | 1,516 | |

Five real seats with 4 AMD EPYC cores each, without AVX-512, and one gateway, with 10 million accounts. The cells are the median block's ms from its slot until it is final at the gateway:

| design | 300,000/s, before that day's faster ledger | 400,000/s offered, with one seat limited to 1.7 cores |
|---|---|---|
| parts, before | 983; 953 | 975; 997; 989 |
| parts | 953 (only the earlier first part) | 1,014; 984; 982 |
| deferred, without parts | 953 | 979; 964; 987 |
| deferred, with parts | 947 | |

The first column's p99s were 2,048 to 2,347, in no order. The second load was above the capacity, so its p99s are those of the queue. That machine was too quiet to show the problem: proposals were at most 28 ms late.
Without parts, the ledger needed 13% less CPU time in the first column, and about 5% less in the second.

**The parts stay.** Deferring alone is no better. With parts too, it gains about 100 ms on saturated machines and nothing on others, and it would cost every deployed verifier 750 ms. On 80 machines, the median proposal
is now 23 ms late instead of 91, and the block is executed after 129 instead of 244. That run also had a faster ledger, and other hosts.

## Spreading the work

| option | simulator, `saturated` | real nodes | verdict |
|---|---|---|---|
| **Verification ahead gets half of the cores beside the ledger, instead of all but one** | from 2,157; 2,319; 2,487; 5,489 to 1,936; 2,104; 2,168; 2,352 | not measured alone | Kept. The network and the host take a core too, so the ledger had been sharing its own |
| One thread whenever the ledger works, before confirmations | 2,035 to 2,799 in 8 seeds, with blocks of 27,000 | | The proposer starves |
| One thread also while a vote waits | 1,954; 2,115; 2,214; 4,761 | | My first guess, because cores idle then. It delays the vote, and so the next round |
| Three threads then | up to 5,166 in 8 seeds | no change | |
| Half of the cores for a pinned block's signatures too | 1,961; 2,122; 2,184; 2,749 | | No gain |
| [A first part even after the slot's start](patches/first-part-after-the-slot.patch) | no change | | |
| [Pinning each of the ledger's threads to a core](patches/pinned-and-idle-threads.patch) | | they waited for 0.87 cores, against 0.71 | These machines' kernel packs woken threads onto busy cores, and a fork-join benchmark gained 25 to 35%. Nodes did not |
| Verifiers in the scheduler's idle class, on all cores (the same patch) | | an execution took 240 ms instead of 260 to 330, in one run | Not kept: on a shared machine it [inverts priorities](node-threads.md#the-priority-of-verification) |

The simulator reproduced nothing until a host could slow down a single thread, and the state root used several. With the measured CPU times and only a shared limit, every option had a p99 of 1,830 to 2,050.

## What remains

Once a proposer starts after its slot, the loop can sustain about 600 ms of lateness for several blocks. The simulator shows that in `saturated`, and a flood on 80 machines did too. Only smaller blocks end it.
