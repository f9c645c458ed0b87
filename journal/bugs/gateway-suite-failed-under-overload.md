# The gateway's API tests failed on oversubscribed cores

**Found by.** Repeating the suite: 2 failures in 29 runs with 96 threads on 4 cores, and then failures in 4 of 6 runs with 48 threads on 2 shared cores.

| symptom | cause | fix |
|---|---|---|
| `edge_completes_the_lookup_of_a_gateway_that_is_behind`: ready, and then `not_caught_up` | Its proxy clears `is_caught_up` and keeps `is_ready`. If that feed connected first, the edge was ready and refused every read. One faulty gateway could do the same | An edge is ready only by a gateway that is also caught up. `edge_is_not_ready_before_it_follows_a_gateway_that_is_caught_up` failed before |
| `overloaded` from an idle gateway, in `receipts_that_are_being_imported_are_not_reported_as_pruned` | The message was not logged. One of two sources is a low-priority thread that got no CPU for 3 s, and then refused the only read in its queue | A late read is refused only if others wait. `lookup_that_has_waited_for_its_thread_is_answered_if_no_other_waits` failed before |
| `the archive has not answered within 3 s`, which is the other source | The listing of the empty default archive took that long | The answer is right, and retryable. The tests' `GET` repeats it for the SDK's `retry_timeout` of 5 s, only for the default archive. Failed tests now print each refusal |
| `Disconnected(Timeout(5s))` in two multiplexed tests | They asserted that an audit takes under 5 s | Their timeout is the suite's 60 s, so a lost answer still fails |
| `Disconnected(NotFinal)` in `random_additions_and_removals_yield_each_receipt_once` | Its 41 blocks have no slots between them, and the edge trailed by over 2 s | The test accepts that refusal only from an edge, and still requires each receipt once |
| `submission_is_repeated_if_its_gateway_discards_it` timed out | Inferred from the code: an edge that takes the first gateway for silent repeats the whole batch, and stops monitoring it | The second gateway is always silent, so the edge never prefers it for that reason. The test's only batch must have only its discarded transaction repeated |

**Wrong guesses.** A lost wake-up of an audit: 300 runs of that test alone passed within 2.4 s each, and no audit has reached the 60 s. A race of the two listings that create the archive's ID: by reading, both use one ID.
