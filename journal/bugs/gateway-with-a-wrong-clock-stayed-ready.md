# A gateway with a wrong clock refused valid transfers and stayed ready

**Found by** a model tester who wrote none of the product: gateway_with_wrong_clock_stays_ready.

**How it showed.** With its clock 90 s ahead, it answered `expired`, and the load balancer kept it.

**Cause.** Readiness ignored the measured clock offset.

**Fix.** Above 20 s from the seats' median, `/ready` and submissions fail with `not_caught_up`.

**Cost.** A gateway whose only peer has a wrong clock is unready too.

**Test.** `gateway_with_a_wrong_clock_is_not_ready`.
