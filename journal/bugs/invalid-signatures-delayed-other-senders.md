# Invalid signatures delayed other senders

**Found by:** a model tester of stress.

**How it showed:** 100 open requests of wrongly signed transfers delayed the answer to a valid one by 0.7 to 0.8 s.

**Cause:** Every full group became a job at once, in the verifiers' single queue.

**Fix:** At most two jobs per thread are started, and each takes the oldest submission and the smallest ones. The median is now
0.09 s. Refusing the rest of a submission after some invalid signatures would have refused valid transfers.

**Cost:** None measured.

**Test:** `small_submission_passes_the_large_ones_that_wait_for_verification`.
