# A proposer with a starved download yields

## Problem

In the simulator's `national-region-failure` with 15 seats, seed 4 had a p99 of 2,491 ms, where seeds 0 to 2 had 2,009 to 2,077. A seat had its turn 0.6 and 3.2 s after its
region had lost its bandwidth. It had received 57 and 14 of about 110 batches, and its block won. The other transfers waited a slot, and one slot is 1.4% of the run.
[Yielding](yielding.md) did not cover it: a quorum lists such a seat only once its stored round lags.

## Options

| option | result |
|---|---|
| Send every hedged copy at once, on the wrong guess that it waits too long at the second gateway | Seven times the duplicates, a p99 of 1,998 to 2,121 in seeds 0 to 2, and a maximum of 4.8 instead of 3.1 s. |
| The mempool delays its selection while batches are late | Not built. On overloaded links every proposer would. |
| **Yield after lacking the batches of a certified proposal for 125 ms** | A quorum held those batches, so less than a third of the stake yields, even if all links are full. |

Only the first seat's proposal is evidence. Otherwise a Byzantine backup could withhold batches, obtain the next turn for an accomplice, and repeat that.

## Result

The p99 in ms of that scenario, with the rule switched off and on in one build:

| seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 15 | median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| off | 2,025 | 2,030 | 2,159 | 2,077 | 2,324 | 1,993 | 1,983 | 1,913 | 2,016 | 2,300 | 2,096 | 2,021 | 2,053 | 2,018 | 2,085 | 2,030 |
| on | 1,945 | 1,949 | 1,979 | 1,882 | 2,285 | 1,951 | 1,948 | 2,296 | 1,938 | 2,304 | 1,932 | 1,972 | 1,971 | 1,884 | 2,299 | 1,951 |

Twelve seeds gain, but four instead of two miss the target of 2,200 ms. One lost slot decides that, and any change of timing moves such slots between seeds. Two of the four were traced:

- Seed 7: the region dies just before the turn of one of its seats, and two backups propose together. No seat yields at that time.
- Seed 15: a seat that has recovered proposes beside its backup, as in seed 4 without the rule. Another has its turn 1 s after an episode's start, before any evidence, with 57 batches.

With 1% packet loss and no failing region, no seat yielded in two seeds of `national`, and their results were identical.
