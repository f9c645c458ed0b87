# Joining a chain of any age, and bounding its history

## Problem

A wiped node downloaded every header and handoff before its snapshot: 14 to 19 minutes per year of chain, extrapolated from the
first release. Headers and terms took 21 GB a year of a validator's documented 100 GB. Three users need old history, each a
different part:

| user | needs | for how long |
|---|---|---|
| a terminal that catches up | handoffs and checkpoint signatures | the trusting period |
| a node that syncs | handoffs, and the headers of one term | the trusting period's number of blocks, whatever the halts |
| a merchant in a dispute | the history tree's nodes to the right of one header | for ever |

## Who keeps old headers

An ancestry path consists of left siblings, which the old header's own `history_root` covers, and right siblings, which did not
exist when the proof was saved. So somebody has to keep the tree; no format of a saved proof avoids that.

| option | verdict |
|---|---|
| Only archives | Old proofs would not be checkable with default settings |
| Every node keeps the leaves, 1.3 GB a year | A second format, and a validator's disk still grows |
| **Gateways keep every header, 18 GB a year** | Small beside their receipts, no new format, and the existing endpoint serves the proof |

Retention counts blocks, not time. By time, a halt longer than the period would delete exactly what the nodes that resume need.

## Storage

| option | verdict |
|---|---|
| One contiguous range that moves | A gateway that takes a snapshot after two days offline would discard a year of headers |
| SQLite | Sparse and prunable, but 18 GB a year to migrate, no checksums, and its checkpoints fsync under the writer's lock |
| **Spans: files of consecutive items, with gaps** | The first release's files are the span from 0, unchanged. A span starts with the tree's peaks, 32 bytes per set bit of its height, so it needs no earlier one |

The handoff *into* a term is stored in the span of the term before. My first design put it with its own term, which needed the
previous set for its verification, which needed the previous handoff, and so on to genesis.

Appends may land in a gap. That removed a crash rule and a race from an earlier design, in which the snapshot's term had to be
written in order with the log's reset: a node that stores a later span and then continues from its old block simply extends
the old span until it meets the new one.

## Verifying the snapshot's block

| option | cost for a state of 14 days | verdict |
|---|---|---|
| All headers and terms, as before | 0.7 GB, 504 sequential pages | grows with age for a new node |
| Checkpoint certificates, as terminals | 3.6 KB | the planner aggregates real signatures, which the simulator substitutes |
| **Handoffs, verified and not stored** | 11 MB, 32 pages | bounded by the trusting period. With today's trusted block it is a few KB |

A test joins chains of 4,000 and 12,000 blocks with the same number of requests, and the same bytes apart from the snapshot.

The backfill runs newest first, so each page is checked by one parent hash and the most useful part arrives first. It is an
ordinary sync that any other interrupts, which costs at most one page.

## Old proofs

A saved proof holds a header and a path from its receipt to that header. Only the header's finality expires. `light verify
--gateway` therefore asks for a current proof of the same height, which the first release's gateways already serve, and replaces
that part. Verifying the saved certificate too would add nothing, and could freeze the verifier on keys that are no longer
accountable.

## Measured

`benchmarks/scenarios`' `wipe-validator`, with one gateway and 200 terminals: 10 million accounts, 3,000 transfers a second, five
nodes on one shared machine, a release build. The chain was two minutes old; a year of it was not generated.

| load average on 32 cores | genesis state | snapshot of 593 MB and 49 blocks | caught up |
|---|--:|--:|--:|
| 180 falling to 60 | 16.2 s | 17.0 s | 33.6 s |
| about 200 | 53 s | not finished | not within the run's remaining 66 s |

Half of the time went into a genesis state that the snapshot then replaced. A node whose trusted block shows that the chain is old
now skips it; that was not timed. A node without a trusted block cannot know that a snapshot exists, and still loads it.
