# A polling consumer on a busy lane never completed an audit

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** Invoices stayed `unknown`, and honest gateways were dropped.
- **Cause:** The account proof was discarded whenever the page had receipts.
- **Fix:** It follows the page if that reaches its counter and stays in its term. Each request has its own timeout.
- **Cost:** None.
- **Test:** `polling_consumer_audits_a_lane_that_is_never_idle`.
