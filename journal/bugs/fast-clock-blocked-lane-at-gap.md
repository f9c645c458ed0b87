# A clock that was ahead blocked a lane at a pruned payment

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** The till reconnected 31 times in 40 s, and released no later payment.
- **Cause:** The proof that the pruned receipts exist had to be current.
- **Fix:** Requests beside a subscription accept blocks of any age, because an old counter is still a lower bound.
- **Cost:** None.
- **Test:** `consumer_passes_and_fills_a_gap_when_every_audit_is_old`.
