# A gateway's finalized height fell after a kill

**Found by** three model testers.

**How it showed.** With a slow fsync, `/v1/status` showed height 8 before SIGKILL and 2 after it.

**Cause.** To save an fsync of latency, a gateway published a final block before its own log held it.

**Fix.** Every node archives and publishes after the log's fsync. The simulator checks that for gateways again, and for commit
certificates.

**Cost.** Each payment waits for one more fsync, on its gateway.
In the simulator's `clean` scenario the median rises from 1,442 to 1,446 ms, and the p99 from 1,878 to 1,881 ms (one seed).
A gateway with a slow disk now delays its own proofs.

**Test.** `gateway_publishes_nothing_before_the_log_is_synced`, and `ReportedBeforeSync` in every simulator run.
