# A slow network explains itself

## Problem

In an operator's drill on e9de842, a 100 ms fsync on two of five seats raised the mean finality from 1.01 to 1.19 s, and `seats` named nobody: consensus calls a seat late only from 325 ms.
An operator scrapes its own nodes, so the others' `fsync_seconds` is not available. No metric covered the time from a submission to its finality.

## Options

| question | options | choice |
|---|---|---|
| A peer's disk | a new field in its status; its vote's arrival minus its round trip and clock error; the time from its ack to its vote | The last, minus the execution time that the status already has. Both messages take one link, so no clock or round trip enters. e9de842 decodes a status strictly, so it could get no field |
| The origin of a vote's delay | the slot's start; the first vote; the first third of the votes | The last. A late proposer would make every seat late against the slot, and one seat could advance the first vote |
| Where to measure | in consensus; in the driver | The driver, from inputs and effects. It decodes each signature message a second time, and nothing that decides safety changes |
| A seat's label | index and owner; owner | The owner. Elections move owners between indices, which would multiply the series |
| Which submissions | all; the first of each batch; ten per second | Ten per second, found in each final block by a table of ID prefixes. A batch's first transaction waits longest |

## What failed

The first version measured a seat's execution only with its vote. A validator at the lowest priority beside two busy loops fell 80 s behind and stopped voting, so no alert named its CPU. Its own log
blamed each block's proposer for 77 s. The reported execution now counts without a vote, and a block that a node executes after its child's slot counts as that node's delay.

## Check

A Prometheus 2.42 that scrapes only a gateway names the owner and the cause of a 100 ms fsync, a link with 400 ms and a clock error of 300 ms on three seats at once, and then of a starved CPU on the fourth.

## Slow disks that the quorum needs

With a 400 ms fsync on two of five seats, `seats` named the two in 14 to 25 of 25 samples, and in fewer than half in other runs. Consensus finds a disk late when its round trails a finished
one, but here every round waits for one of those disks. The time from ack to vote was also wrong: 0.99 to 1.11 s for all five seats, because a vote also waits for the parent's
quorum. So the disk alert's metric blamed the healthy seats too.

| option | result |
|---|---|
| Hold lateness for longer than 10 s | It hides the gaps, and a repaired seat stays named. |
| Report the write time in the status | 0.3.0 decodes statuses strictly. |
| **Time a seat's certificate to its lock** | chosen: exactly one write separates them, also in 0.3.0 |

A write above `T` now makes a seat `late`. The mean finality in that cluster is no regression: 3.58 s for e9de842 and 3.50 s now, in single runs on a busy machine. A write is two
fsyncs in sequence, the log's and then the signer file's, and both the ack and the vote of a block and of its child wait for one. That is 3.2 s.
