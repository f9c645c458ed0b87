# Threads on the critical path lost their share of a saturated machine

**Found by:** the project's own search for the cause of [the stalls on one machine](saturated-machine-exceeds-the-stall-limit.md).

**How it showed:** 24 validators and 2 gateways shared 3 cores, with thread pools as on 32, and the load rose from 500 to 15,000
transfers/s for 10 s. `/proc/PID/task/*/schedstat` gave the mean seconds for which a validator's threads waited for a core meanwhile,
in one run each. A preloaded library made `sched_yield` return at once. Compilers ran beside all runs, so the gaps are noisy.

| code | decoder | ledger | storage | driver | network | longest gap of the chain, all runs |
|---|--:|--:|--:|--:|--:|---|
| 0.2.0 | 9.2 | 6.5 | 7.6 | 6.8 | 7.0 | 1.6 s |
| 5a6546f | 8.6 | 6.4 | 4.3 | 7.1 | 7.6 | 2.5, 2.9 s |
| 5a6546f without `sched_yield` | 0.9 | 2.4 | 0.7 | 6.7 | 7.1 | 1.8, 1.8, 1.9 s |
| the first three fixes below | 0.7 | 3.2 | 0.5 | 7.1 | 8.1 | 2.4, **5.2 s** |
| those, and the verifiers, ledger workers and HTTP threads at nice 5 | 0.8 | 2.9 | | 6.7 | 7.7 | 2.6 s |

**Causes and fixes:**

| cause | fix |
|---|---|
| `crossbeam_channel` yields four times before it sleeps. A thread that has yielded is not woken by its next job, but waits for its turn. | The job queues are `flume`'s, which sleep at once. |
| The workers of a parallel iterator wait for each other by yielding. Found by reading, and not measured alone. | The ledger queues independent tasks. Idle workers still yield. |
| The driver's scheduler charged a peer the wall time of its message. Three preemptions took an honest seat's priority. 0.2.0 had no such share. | It charges CPU time. |
| The driver waits for the receipt writer once its queue is full, but that thread had a tenth of the weight of one that serves clients. Found by reading. | It has the normal priority. |

**What remains:** These fixes did not end the violations of P4. The driver and the network thread are single threads with a fixed load,
and wait for a core 70% of the time. The capacity measures only the ledger and the verifiers, and aims to keep the verifiers 80% busy. On
shared cores, that target is itself saturation. Rounds then time out, and up to 8 rival blocks per height add to the load. A capacity that
falls with the driver's delay was not built: the small cluster is at the minimum of 4,096 already, so it cannot validate one.

**Cost:** Two system calls more per input of the driver, and one dependency. The receipt writer competes with pushes. Neither was measured
at high rates. A block of 100,000 transfers on 3 busy cores executes in a median of 40, 49 and 48 ms, against 69, 47 and 47 ms before,
alternately.

**Tests:** `worker_threads_wait_for_jobs_without_yielding_their_time_slices`,
`seat_overtakes_the_backlog_of_an_unknown_peer_although_the_driver_is_descheduled` and
`threads_that_the_node_waits_for_have_the_priority_of_those_that_serve_clients`. The second fix has no test of its own.

**Wrong guesses:** The runs without `sched_yield` suggested that it was the main cause. The next two runs refuted that.
