# Tests that failed once on an overloaded machine

Each ran beside builds, with a load average of 100 to 400 on 32 cores, of which the host withheld up to half.

| test | failure | reruns |
|---|---|---|
| `payroll_completes_over_a_link_that_is_too_slow_for_one_validity_period` | One of its transactions, which are valid for 5 s, expired. The payer said so, and asked for a rerun. It failed in both runs in which 12 or 14 test threads shared 3 cores | 3 of 3 passed without the other tests |
| `pause_and_death_of_either_gateway_interrupt_no_client` | A submission got `overloaded` after 12 s. By reading, an edge lists its gateways once per request, so it waits for a paused one although another has reconnected since. 48 test threads shared 2 cores | 1 of 28 runs of the suite |
| `receipts_in_a_gap_are_reported_as_pruned` | `overloaded` instead of `pruned`, in the same run; probably the 3 s limit of the default archive's listing | 1 of 28 runs |

## Later findings

| test | finding |
|---|---|
| `pause_and_death_of_either_gateway_interrupt_no_client` | The reading was right: [the edge ignored the other gateway](edge-ignores-a-gateway-that-connects-during-a-request.md). |
| `receipts_in_a_gap_are_reported_as_pruned` | A delay of 2 s in each fsync of the archive's threads gives exactly that failure, so the mechanism is the listing's limit. The answer is right, and retryable. What delayed the listing is unknown. The test's files are on tmpfs. We suspected the lock of `SeenSpans`, which the uploader holds at low priority during a write. But the test passed 96 of 96 times on one core beside 30 or 150 busy loops. The test is unchanged. |
| `payroll_completes_over_a_link_that_is_too_slow_for_one_validity_period` | By reading: the payer of 0.5.0 ended its run when a small transaction expired. The order engine of 0.6.0 signs the same key again until `--timeout-s`. We did not reproduce the failure. |
| `import_waits_for_the_older_headers_of_its_range` | [A race in the importer](import-started-a-store-per-header.md). |

The gateway's suite then passed 8 of 9 runs with 48 threads on 2 cores. In the ninth, at a load average of about 400, an edge answered a request for a checkpoint with status 503
in `every_route_of_an_edge_serves_only_its_audience`. By reading, that is the edge's limit of 2 s for a gateway whose feed is silent. Both remaining failures are thus stated time
limits with retryable answers. [Virtual time](../virtual-time.md) would remove them, but a gateway and an edge start their own runtimes and threads.

## A pause of the process reproduces both

The suite passed 12 of 12 further runs with 48 threads on 2 cores, at a load average of up to 170. We then stopped a test's process once for 3.5 s, at a random time within its usual duration.

| test | failures in 100 runs | failure |
|---|--:|---|
| `receipts_in_a_gap_are_reported_as_pruned` | 3; 2 through an edge | `overloaded` instead of `pruned` |
| `every_route_of_an_edge_serves_only_its_audience` | 5 | status 503, in 4 of them for a checkpoint |

Those are the recorded failures, and no other occurred. So no lock and no slow disk is needed: the limits of 2 and 3 s expire while the gateway's threads do not run. That the host paused
them in the original runs is an inference.

Neither test changed. Repeating the request would also hide a lost wake-up, which [once was the cause](lookups-waited-for-the-uploader.md). Limits that count only the time in which the
process runs would remove the failures, but a client's own timeout runs on, and its retry at another gateway is the better answer. A host that withholds the cores for seconds can still fail both.

## Timeouts that a pause does not use up

We reversed that decision. The refusals are also wrong outside the tests: after its own pause, an edge calls a healthy gateway silent, and a gateway says that its archive has not answered, a
millisecond before both answer. And the objection was weak. A client that has given up is not harmed by an answer, and one that still waits gets it sooner than from a retry.

| option | |
|---|---|
| Repeat the request in the tests, or give them longer limits | It would hide a lost wake-up, or a wait for the uploader, that lasts less than the new limit |
| A paused clock for a gateway and an edge | They have several runtimes and blocking threads. It is a rewrite of their start |
| A thread that detects pauses, and extends every deadline | Shared state, and a threshold that guesses |
| **Each timeout is four consecutive sleeps** | Chosen. A pause of any length ends one of them. It needs no detection, and work that ends within the first sleep has one timer, as before |

`running_time.rs` has it. It applies to the archive's look-ups, to an edge's wait for a silent or lagging gateway, and to the wait for a height. Both tests and all limits are unchanged.
A timeout that expires is now late by four scheduling delays instead of one.

We stopped the test's process once for 3.5 s, at a random time within its usual duration, with 20 runs at a time on four busy cores. Runs that ended before the pause are left out.

| test | failures before | failures after |
|---|--:|--:|
| `receipts_in_a_gap_are_reported_as_pruned` | 3 of 127 | 0 of 369 |
| the same through an edge | not run | 0 of 387 |
| `every_route_of_an_edge_serves_only_its_audience` | 3 of 147: `/v1/stream-range` twice, a checkpoint once | 0 of 298 |

The tests still run in real time. By reading, a pause can still fail one if it falls into the last quarter of a limit, which the work reaches only on a starved machine. So can a pause while
several reads wait in a read queue, which drops those older than 3 s. We saw neither. The queue's limit sheds load, and a timer per read would cost every request, so we left it.
