# A slow proposer's block has what the fastest third has verified

## Problem

In a surge on 80 machines, [three short blocks](full-size-delivery.md#what-gives-way) took five seconds to make up. The proposers' traces, in ms from their slots:

| block | transfers, of about 185,000 | executed the parent | voted for it | built | its parts before the slot |
|--:|--:|--:|--:|--:|---|
| 72 | 75,625 | -460 | -142 | 112 | from -142 on |
| 76 | 111,131 | -306 | -288 | 234 | none |
| 78 | 150,800 | -325 | -312 | 223 | 76 ms |

An overload had blocks of 11,586 and 17,068, and a run with 8 cores one of 7,657. **All have one cause: a proposer named only the batches that it had verified itself.** Three things kept it from verifying:

- The first proposer was starved, and needed 318 ms after its execution for the parent's signatures.
- The other two were healthy. They had spent up to 368 ms executing a large parent, during which nothing is verified ahead. That this left them too little time is a calculation: verdicts are not traced.
- The choice of the first part was meant to overtake the hashing of the parent's state, but it read the state, and so did that hashing itself. On real nodes it took 63 to 91 ns per transfer, and now 2 to 13. The simulator
  hid this, because it charged the hashing to the job that was meant to do it. It now charges the job that does.

## Options

| option | verdict |
|---|---|
| Propose only after verifying all that waits | Not built. For block 72, I calculate 325 ms more, so its backup would have started. A flood would delay every proposal |
| Name a relay's batches unverified | Measured as an upper bound only. One Byzantine relay could then invalidate honest blocks, and a local penalty costs it one block per proposer |
| Yield when the own backlog is large | Not built. A flood could make any seat yield, and in an overload all would |
| Every seat tells the next proposer what it has verified | Not built. That is 660 messages per slot, also for a healthy proposer |
| **A proposer that is behind asks, and names what a third of the stake confirms** | Chosen. That third includes an honest seat, so the block cannot be invalid. A peer keeps no state, and its answer is no larger than the request |
| Let voters rely on confirmations too | Rejected. It would halve the verification, but a third of the stake could then forge transfers, where now two thirds are needed |

The proposer must also get past its parent. So it skips the parent's remaining signatures as soon as it has the attestation, without waiting for the child that it is about to build.

## A full block can still be late

A starved seat must execute its block, so it should yield. [That rule](slow-proposers.md) took only a first seat's proposal as evidence, and at full size a tenth to a quarter of the blocks are backups'.

| evidence from a backup's block | verdict |
|---|---|
| always | Unsafe. A Byzantine proposer can starve 14 honest seats, so one of its accomplices is nearly always next, for ever |
| only for the first seat of the next order | By my count, 14 seats could hold up to 42 turns of 45, instead of 28 |
| only if the ledger never idled, and the block continued its parts | Not built. It needs the ledger's history in consensus |
| **only if every earlier seat is silent or listed by a quorum** | Chosen. A seat that a proposer starves yields by its own status, which ends the chain. Getting a seat listed already made it yield |

## Result

`cargo run --release -p tilbury-simulator --example surge -- 16` has ten seats with the costs of that run, whose hosts withhold up to a quarter of each core. In `withheld`, one seat loses 42% throughout and the next one in bursts.
`saturated` also has signatures that cost a third more. The p99s are in ms, at the quartiles of 16 seeds. The first four rows are one build with [switches](patches/deferred-execution-with-parts.patch).

| code | `saturated`: p99 | smallest block | `withheld`: p99 | smallest block |
|---|---|--:|---|--:|
| before | 2,219; 2,391; 2,934; 3,921 | 42,000 | 1,877; 2,016; 2,048; 2,818 | 31,000 |
| confirmations, the earlier first part, and [half of the cores for the ledger](deferred-execution.md#spreading-the-work) | 1,935; 2,117; 2,165; 2,330 | 137,000 | 1,862; 1,971; 2,001; 3,200 | 119,000 |
| that without confirmations and the proposer's skip | 1,938; 2,081; 2,166; 2,467 | 89,000 | | |
| that without the earlier first part | 1,939; 2,090; 2,161; 2,549 | 125,000 | | |
| that with evidence from backups, and the relay below | 1,931; 2,100; 2,160; 2,556 | 137,000 | 1,864; 1,970; 1,990; 2,173 | 145,000 |

**So confirmations end the short blocks, but the p99's gain comes from the cores and from yielding.** My guess had been the opposite. The seed with 3,200 was a starved seat that proposed a full block 661 ms late, after a backup's.
In a scripted case of that, the p99 fell from 2,943 to 2,007, against 1,904 after a first seat's block.

On 80 machines with the second row's code and other changes, no block of the surge was below 132,000, and no proposal over 86 ms late. A flood still had one of 20,833, which is not traced.

## The relay

Transfers then still missed slots. By reading, a relay request got a thread only if no other job ran, so it waited for all signatures of a pinned block. It now waits only for a job of verification ahead.
A thread of its own, whatever else runs, was worse with ten seats: 1,968; 2,086; 2,229; 4,388 in `saturated`. The gain at full size is not measured.
