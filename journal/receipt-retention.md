# Retention, gaps and import of receipts

## Problem

Receipts were kept for 7 days, and clients trust their state for 14. A terminal that was off for 8 days caught up, asked
for its next receipt, got `pruned`, and never acted again. A gateway that loaded a snapshot had no earlier receipts and no way to get
them, and a backlog that ran into its gap got heartbeats instead of an error. One flipped bit in an index run made the next
merge fail, which ended the process at every start.

## Retention

The default is 1.5 trusting periods, which equals the default unbonding period, and at least the former 7 days, so that an
upgrade deletes nothing. At 3,000 transfers per second that is 21 × 51 GB = 1.07 TB.

Merges had no bound. These sizes are computed for that rate:

| largest run | covers | runs at 21 days | runs per year of an archive | temporary space |
|--:|--:|--:|--:|--:|
| 3.5 GB | 7 hours | up to 95 | 1,280 | 3.5 GB |
| 28 GB (chosen) | 2.3 days | up to 37 | 160 | 28 GB |
| 226 GB (no bound) | 18 days | up to 36 | 20 | 226 GB |

Each run is an open file and two or three reads in a look-up of an absent ID, so the middle row wins.

## Import

| option | result |
|---|---|
| Replay blocks from an archive | The former way: about 27 hours per year of chain, and validators keep one day. |
| A request in the peer protocol | Rejected. Gateways dial validators, not each other, so it needs configuration too, and it would put 1 TB on the consensus links. |
| An offline command that copies files | Rejected. The gateway would be down for the copy, and could not check it. |
| A background task over the public API | Chosen. The node has every header, so each block is checked against its `receipts_root` and sources need no trust. |

The log only appends, so each imported range is a store of its own, and readers ask all stores in turn. Importing downwards
from the newest block would make receipts useful sooner, but needs either a store per window or a log that prepends.

An export needs a position by height, which the index lacks. An entry per block would have forced a rebuild of every existing
index at the upgrade. Instead a binary search finds the segment, and each scan leaves a mark per MiB in memory.

`/v1/stream-range` finds a stream's first retained receipt by bisection. That works only for the range that reaches the tip:
keys are hashed, so an older range that is bounded on both sides offers no monotonic predicate.

## Damage

| option | result |
|---|---|
| Verify every run at start | Rejected: it reads 250 GB at each start, and damage also appears later. |
| Delete the run and restart | The documented workaround. It rebuilt every later run too, before the gateway served. |
| Mark the run when a read fails, and rebuild it in the background | Chosen. Only the damaged page fails meanwhile. |

A rebuild merges as it goes. Without that, a 28 GB run would become 4,096 open files.

The same kind had two more members: a flipped bit in a run's version field was "unsupported version" and fatal, and so was an
I/O error on the secret.
