# A clock that was ahead stopped all searches

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** With a clock 15 s ahead, a till recorded no refund, and accepted the payment.
- **Cause:** Searches, cross-checks and the report of other lanes followed only audits that were current by the local clock.
- **Fix:** An audit of any age starts them.
- **Cost:** None.
- **Test:** `consumer_passes_and_fills_a_gap_when_every_audit_is_old`.
