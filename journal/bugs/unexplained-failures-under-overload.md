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
