# A consumer leaves its position with its gateways

## Problem

A rolled-back disk equals one that lost power, so no local file can tell them apart. A bridge paid 1, 2, 3, 2, 3.

## Options

They were compared from the code, and only the last was built.

| option | verdict |
|---|---|
| Ask the operator about every payment that precedes a start | A terminal that was offline would no longer resume unattended. |
| One record per lane, which stops any other consumer | A consumer has no account key, so a stranger or a faulty gateway could stop every terminal. |
| A signed record after each commit | `invoice --wait` and webhooks read the commit before the record has left. A crash then hides the last payment. |
| A signed record before each commit, not stored | A crash between them looks like a rollback. |
| **Store the signed record, send it, wait for one reply, commit** | Intact storage is never behind a gateway, and no effect precedes the record. |

A refusal is stored. Otherwise each restart by a supervisor would raise the counter until it passed the gateway's. A nonce distinguishes two copies
that reach the same counter, which also stops one of two running clones.

If every gateway refuses permanently, as those of 0.4.0 do, the consumer warns and continues. The record is therefore evidence of a rollback, and no lock.
A majority for every payment would make it one, and add the round trip to a distant region to a p99 that has 0.2 s to spare. Only the first payment of a
process waits for all, which stops a new clone, but not a clone of the running process's memory. A tester found [further holes](bugs/holes-in-published-positions.md).

The gateway uses SQLite without a flush per commit. The rows are rewritten at each start, and two million of them should not occupy its memory. On an
open gateway, a stranger can evict them with as many requests, which disables the check and stops nobody.

The first edge used its general fan-out, which waited for the slowest gateway, and discarded valid replies if another had failed.

## Cost

Debug builds of 0.4.0 and of this change, on loopback, on three cores of an overloaded machine. A real link adds its round trip, which was not measured.

| | 0.4.0 | now |
|---|--:|--:|
| Delay of the `paid` line behind 0.4.0 for the same 30 payments: minimum, median, maximum | | -1, 12, 37 ms |
| A backlog of 20,000 payments, in alternating runs | 1.48, 1.44, 1.67 s | 2.18, 2.62, 2.23 s |

These figures precede the tester's fixes. [Sampled checks](bugs/load-balancer-hid-rollback.md) and [claims](bugs/replaced-consumer-restarted.md) were
measured later, as a debug build against a release build without them, with two gateways on loopback and four cores of a loaded machine:

| | before | after |
|---|--:|--:|
| A bridge's restart until `current`, in alternating runs | 121, 141, 104, 95, 189 ms | 257, 251, 235, 209, 252 ms |
| Delay of the `paid` line for 20 payments in the same blocks: minimum, median, maximum | | -37, 3, 138 ms |

## Runs under faults

`consumer_fault_run.py`, with [its patch](patches/reproductions-consumers.patch). No consumer stopped without cause.

| code | variant | payments | gaps | result |
|---|---|--:|--:|---|
| before the tester's fixes | two edges | 39,420 | 0 | no violation |
| before them | `USES_GAPS` | 44,980 | 6 | Every payment was right. 22 holds lacked events, as documented for notices that all of a terminal's gateways have pruned. The patch now counts such holds if the terminal has warned, and no longer fails on them. |
| after them | `USES_GAPS` | 36,394 | 0 | No violation, but no gap either: a gateway with a read-only archive had begun to keep the receipts that the archive lacks. |
| with claims and refilled notices | `USES_GAPS`, whose pruning gateways now have no archive | 30,596 | 19 | No violation. The run now fails without a gap, and all 198 holds had their events. |
| with [their fixes](bugs/holes-in-claims.md) | the same, with another seed | 24,662 | 14 | No violation. |
| with [authenticated claims](bugs/stranger-stopped-a-consumer.md) and confirmed positions | the same, with `SEED=7 DURATION_S=300` | 42,952 | 12 | No violation. |

`terminal_resumes_after_three_days.py`, in the same patch, kills a till and a bridge, and restarts the cluster with clocks that are 72 h later. Both
resumed without a flag in 0.4 s, and processed each payment once. They missed 939 blocks, or 58 short epochs, not the 1,728 of three real days. Those
are covered only for the verifier, by `crosses_three_days_of_pool_churn_in_one_step`.

The model of transitions cannot be compiled against 0.4.0, which has no published position. It fails at seed 0 or 1 when any of the five rules that 0.4.0
lacks is disabled (`transitions::disabling_any_guard_causes_a_violation`).
