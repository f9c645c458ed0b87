# One timeout used up a call's retries

- **Found by:** a model tester of the operator's tools, who wrote none of the product.
- **Symptom:** Behind `deploy/haproxy.cfg`, a gateway that had just been paused made `transfer` exit with 1 after one attempt, although
  the other backend was healthy.
- **Cause:** The retry timeout of 5 s counted from the start of the call, and the first response timeout is 5 s too.
- **Fix:** It counts from the moment at which every gateway has failed once, as its documentation always said.
- **Cost:** A command whose gateways are all silent fails after one more attempt.
- **Test:** `timeout_at_a_paused_backend_leaves_time_for_a_retry`, which failed with `Timeout(5s)` before.
