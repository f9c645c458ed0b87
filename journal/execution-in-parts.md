# Executing a block in parts before its slot

## Problem

A header holds its own receipts root, so a proposer executes before it proposes. [Announcements](slot-critical-path.md) had overlapped that execution with the voters', which left one on the path.
On 45 machines with 4 cores, it took 261 ms at 140,000/s and 329 ms at 217,000/s. A block was justified 826 and 991 ms after its slot, against 340 ms at 20,000/s, while a quarter of the CPU was idle
([full-size-0.5.0.md](full-size-0.5.0.md)). The batches had been waiting on every node for up to a slot.

## Options

Wall ms on the path, in the ledger alone on 4 cores, for the national mix:

| option | 250,000/s | 1,000,000/s | what it breaks |
|---|--:|--:|---|
| 0.5.0 | 198 to 257 | 832 to 1,216 | |
| look-ups in parallel before the serial loop | 153; 152 | 667; 793; 615 | nothing. Alone, it did not move a cluster's p99 |
| **those, in 12 parts** | **14; 16; 15** | **50; 55; 57** | nothing for clients |
| the receipts root in the child's header | 0 | 0 | every terminal, the contract, and commit certificates, which would no longer prove receipts |
| the state root one block later | no gain | no gain | the root is already off the path |

Deferring the receipts would gain 15 ms more, and raise no throughput. So the proofs stay as they are.

## Design

[docs/consensus.md](../docs/specification/consensus.md#announcements) has the rules. These are the reasons, and the alternatives that were rejected by argument, not by measurement.

**The ledger knows nothing of announcements.** It keeps one open block, and continues it for any block that starts with the same parent, slot, proposer, signal, operations and batches. So a false announcement
can only waste time. The speculative block of 0.5.0, with its hidden result, is deleted: a whole announcement is now one part.

**What may be announced early.** An announced batch cannot be withdrawn, but a full block chooses half of its content from the origins in turn, which depends on later arrivals.

| option | verdict |
|---|---|
| Fill the block early, in order of arrival | A flood then displaces a small origin's transfer that arrives just before the slot. That transfer reaches the block in 0.5.0 |
| Announce only the oldest half of the limit | Exact, but half of a full block stays on the path, which is when it matters. It is the rule during a recovery and on late links |
| Reserve a quarter for late batches | It needs a guess, and 250,000/s is already about 70% of the limit |
| **Choose at the slot as before, and append that to the announced batches** | No transfer can miss a block. A flooded block can reach 1.45 times the limit, but its excess ran before the slot. A ledger that falls behind enters the round later, and so announces less |

At first the whole limit could be announced. Every full block then exceeded it by the batches of the slot, and the simulator's overload of the ledger failed its p99 of 3,500 ms. The share trades that tail against the latency of a load exactly at the capacity. Three or four seeds each:

| share of the limit that may be announced | overload: p99 | its transfers, in thousands | at the capacity: p99 |
|--:|--:|--:|--:|
| 100% | 3,473 to 3,551 | 127 to 130 | 1,883 to 2,180 |
| 97% | 3,463 to 3,648 | 127 to 130 | 1,988 to 2,358 |
| **95%** | 3,089 to 3,236 | 125 to 127 | 2,133 to 2,340 |
| 93% | 3,153 to 3,651 | 125 to 127 | 2,071 to 2,496 |
| 90% | 3,049 to 3,118 | 123 to 126 | 2,358 to 2,787 |
| 80% | 3,047 to 3,149 | 119 to 120 | |
| 50% | 3,063 to 3,195 | 108 to 109 | |

Only 95% passes both tests with their own seeds, the second by 6 ms. The overload's tail is not monotonic in the share, and its cause is not traced. So this is a compromise, not a fix of that cause.

**Operations are fixed by the first part**, because they execute before the transactions. A later one waits for one block. Executing them last would have changed the protocol.

**The parts shrink towards the slot.** Each interval is a third of the remaining time, so about nine parts leave 12 to 24 ms of arrivals. A fixed interval of 60 ms needs as many parts and leaves up to 60 ms.
Halving the time leaves no slack for a ledger that is busy for half of the slot.

**Parts are incremental.** Cumulative lists would survive a loss, but at 1,000 batches and 70 peers they cost the proposer more than its proposal. After a lost part, a node executes the rest when the proposal arrives.

**A part is buffered until its round begins.** A node enters a round only once it has executed the parent. Dropping earlier parts, as 0.5.0 dropped a whole announcement, would leave a gap on exactly the slowest nodes.

**The capacity counts the parts before the slot once**, and the rest 1.5 times, as 0.5.0 counted everything. One weight for all had failed before: executions grew to 600 ms on the path.
With two, the capacity returns to its old value when proposers run 0.5.0 or the parts run late. Parts that no block continues do not count, so 14 liars cannot lower it.

**The reported execution time still includes the parts.** Seats compare it to find slow ones. With only the exposed time, every seat of 0.5.0 would look slow during an upgrade, and yield.

## Review of the ledger's part

The parallel look-ups and the open block decide every result, so a property test compares them with one execution, in versions 1 to 6: random splits, false prefixes, executed and discarded rivals, finalizations and
branch switches in between, and equal snapshots at the end. It fails if a part does not index its keys or its replay entries, or if the slot is not compared, and hangs in a full index if nothing is reverted.

A model that had not written the prototype reviewed it by reading, and found no wrong result. It found that a prefix was checked like a whole block, so the lag rule could refuse it for lacking attestations, which
a proposer chooses last. It also found that a late part could revert an executed block for which a vote was waiting. Both are fixed.

## Measurements

`tilbury bench --mix national --validators 4 --standby 0 --gateways 2 --validator-cores 4 --gateway-cores 5 --accounts 2000000 --presign-above 5000`, on the reference network and an idle AMD EPYC
without AVX-512. The rate rises to 250,000/s within 4 s. Each row is three alternating runs.

**Alone, with the signature code of 0.5.0**, which saturates the four cores at about 190,000/s:

| ms | before | with parts |
|---|--:|--:|
| slot to proposed, p50 | 297; 266; 267 | 78; 76; 68 |
| slot to justified at a gateway, p50 | 565; 524; 541 | 366; 377; 366 |
| submit to verified: p50 | 2,256; 2,118; 2,187 | 2,085; 2,014; 2,048 |
| its p99, which is the overload's queue | 3,741; 3,379; 3,354 | 3,594; 3,376; 3,286 |
| paid per second, over the whole run | 154,032; 181,713; 161,120 | 173,808; 171,946; 159,190 |
| a validator's cores | 3.52; 3.46; 3.46 | 3.47; 3.50; 3.55 |

**With the vector signatures and the [rules for backups](rival-proposals.md) and the [order of CPU work](cpu-deadlines.md)**, the same four seats carry 250,000/s. The median block is justified 235 ms after its slot, against 165 ms on an idle chain.

**A mixed cluster** of two seats and a gateway of each release carried 20,000/s without a violation.

### In the simulator

4,000 fresh random seeds passed, before the limit of 95% and the rules for backups, and so did 20 seeds with 14 of 45 seats that announce falsely.

With executions of 300 ms, the median latency is within 60 ms of that with 2 ms. A load that keeps the ledger busy for 560 ms of each slot was an overload for 0.5.0. It now has no refusal and a p99 of 2,194 ms.

What a lie costs: 45 seats, executions of 300 ms, and 14 seats that withhold half of their proposals. Three seeds each, with the [rules for backups](../docs/specification/consensus.md#rounds) that wait for the ledger:

| the 14 seats announce | p50 | p99 | longest stall |
|---|--:|--:|--:|
| nothing | 1,670 | 2,950 | 2,025 |
| falsely, and differently to each node | 1,672 | 2,965 | 2,066 |
| truthfully, and abandon that | 1,707 | 3,114 | 2,260 |
| (all seats are healthy) | 1,410 | 1,845 | 1,750 |

Without those rules, all three variants exceeded a stall of 3,000 ms in every seed. So parts alone do not stop the rivals: a backup's block is not followed, and still costs two executions in a row.

## What remains

- [A later entry](slow-proposers.md) starts the parts earlier, and follows the seat that replaces a yielding one.
- At the slot, the proposer waits for the verification jobs that are under way, so that no transfer misses the block. On saturated cores, that wait and the last part took the 70 ms above.
