# CPU work in the order of its deadline

## Problem

At full size and 140,000 to 250,000 transfers/s, the ledger's threads waited for a core for 1.0 to 1.3 cores, behind the verification of later batches. On one core, the ledger's wall time was 3.5 times its CPU time.

## Options

| option | verdict |
|---|---|
| A lower thread priority for verification | It [failed twice](node-threads.md#the-priority-of-verification). An unprivileged process cannot raise a priority again when a block begins to wait for the job. |
| No verification during any execution | It [gained nothing](slot-critical-path.md#options) while a whole block was executed at once, and leaves three cores idle during the serial loop. |
| One thread pool for the ledger's tasks and for signatures | Not built. The ledger's tasks borrow its state, which needs `unsafe` or rayon's spinning workers, and the simulator would not run that scheduler. |
| Pause a verification between chunks | Not built. A group of 512 costs 45% more per signature than one of 2,048. |
| **Start a job only if a core is left for it** | Chosen. The mempool's scheduler already decides when each job of at most 35 ms starts. A batch that has not started has no thread, so its priority can rise at no cost. |

The ledger reports one of three loads: idle, preparing the next block, or awaited by a vote or a proposal. [architecture.md](../docs/contributing/code-structure.md#inside-a-node) has the resulting limits. Snapshots and deltas stay at a low thread
priority, because nothing waits for them.

The measured time of a signature used to include the wait for the ledger's core. It no longer does, so the capacity now takes the ledger's time from the verifiers' budget.

## Result

It matters when the CPU is saturated. Alone, it took the longest gap of 4 overloaded seats with one core each from 5,409 to 1,123 ms, and 45 starved seats keep P4 only with it: see [rival-proposals.md](rival-proposals.md#result).

**With spare cores it gains nothing measurable**, because execution in parts and cheaper signatures came first. Four seats with 4 AMD EPYC cores each, without AVX-512, carried 250,000/s of the national mix on the reference network with
2.1 cores. One run of 10 s each:

| cores left to the ledger: preparing; awaited | slot to built, median ms | slot to justified: p50; p99 | highest p99 of five sampled seconds, submit to verified |
|---|--:|--:|--:|
| none | 18 | 238; 310 | 1,974 |
| 1; 1 | 17 | 244; 301 | 1,966 |
| **1; all** | 18 | 235; 299 | 1,982 |
| 2; all | 16 | 235; 293 | 2,003 |

The network alone needs 165 ms until a block is justified. The choice among the last three rows is thus not based on these figures. "1; all" idles the fewest cores before the slot, and needs no constant that depends on the number of cores.
