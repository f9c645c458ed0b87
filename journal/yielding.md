# Taking slow validators out of the rotation

## Problem

A slow seat is not silent, so it keeps its turn. On version 1, five validators with a 1 s fsync, 400 ms of delay or a clock that is 1 s off gave a p99 of 2.76, 3.68 and 3.43 s,
although a quorum was healthy. With rounds alone, each such turn costs `T`, or a whole round if the proposal races with the backup's.

## Who decides

| option | result in the standalone model |
|---|---|
| yield when a third, or half, of the stake lists you | 14 Byzantine seats that list everyone need few honest lists. With links of 380 ms all 31 honest seats yielded for good, and 99% of the blocks were Byzantine and empty |
| late only until the next timely status | a slow disk is late in some statuses only, so a quorum rarely lists it at once: p99 1947 to 2064 instead of 1920 |
| **a quorum of lists, each below a third of the stake; late for 750 ms** | at least 6 of 31 honest seats never yield |

## What shows that a seat is slow

Simulator, 45 seats on the reference network, five sick neighbours from just before their turns, p99 in ms.

| signal | catches | note |
|---|---|---|
| the status's clock against its arrival | delay, a wrong clock, a capped upload | 1906 with 400 ms of delay; 1888 with a clock 1 s off |
| the round on its disk | a slow fsync, a capped download | 1918 with a 1 s fsync |
| its execution time against the receiver's | a starved ledger thread | see below |

**Handoffs.** Stored rounds and lists were first compared within one term. So all five seats took their turns again after every handoff, and a run across one gave 2200
instead of 2044. A list now counts for the set of its sender's round, and the stored round is compared with the last finished round of any term.

**Slow execution.** With executions of 200 to 600 ms, statuses were punctual and the stored round rarely lagged by two. The proposals arrived around `T`, the worst time: 2786,
with fallback rounds. Options:

- Tighten the stored round to "below my round for `T`". Rejected on paper: execution overlaps with the acks, so such a seat enters its rounds only 80 to 480 ms late.
- Time each vote against its attestation, as a prototype on version 1 did (250 ms, in the last or two of eight). It needs two more parameters and a history per seat.
- **Report the execution time in the status**, and add twice the excess over the receiver's own to the status's delay. It needs no new timeout, and a load that slows all nodes
  lists nobody. A false claim affects only the liar's own turns.

It lowered the p99 from 2786 (4 seeds) to 1879 (2 seeds).

## What separate machines showed

45 validators with kernel delays, 3,000 transfers/s.

- **400 ms of delay.** The first slow turn, 1 s after the onset, still raced with the backup and split the votes: the parent was final after 1.4 s instead of 0.3 s. The lists took up
  to 250 ms to leave, and the slow seat's announcement crossed its slow link again. A longer list now leaves at once, and every node counts the lists itself.
- **Links of 5 Mbit/s.** Statuses arrived in bursts, so a capped seat was late for some nodes and silent for others. Lists omitted silent seats, so no quorum listed it, and two backups
  with different counts proposed together. A seat whose status is overdue is now late too. Listing every silent seat was rejected: validators that start last would yield.
- **14 seats killed.** A backup that still fetched the first proposal's batches proposed its own block at `T`, in 4 of 60 rounds. With every seat needed, such a round decided nothing, which cost
  400 ms. Waiting `2 T` for a held proposal would double the price of a withheld batch. The seat now counts twice only once a third has acked its proposal.
  The first version refrained for good in that case, because "an honest seat serves the batches". An independent reading showed that this is false for an invalid block that one honest seat has acked: the round then lasted `16 T`.
- **250,000 transfers/s, 10 million accounts.** When all nodes need 130 ms per execution nobody yields, but a first proposal sometimes left after `T`. The backup's rival then cost every node a revert of 300 to 450 ms.
  The first backup now also waits for two of its own executions. Slots with a rival fell from about 1 in 6 to 1 in 90, and the p99 from 3734 to 2517, in one run each.
