# The webhook sent one payment with two outcomes

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** One ID arrived as `parked`, and after a restart as `accepted`.
- **Cause:** The body came from the current row.
- **Fix:** The acceptance and the refund are removed from a record before its delivery.
- **Cost:** None.
- **Test:** `pruning_waits_for_the_webhook_which_sends_each_first_outcome`.
