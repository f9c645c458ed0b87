# A proxy's transient error ended a consumer's rollback check

- **Found by:** A model tester, by reading. It was reproduced with a mock only.
- **Symptom:** After an HTTP 408, 429 or 500 at its start, a rolled-back or second consumer acted on payments.
- **Cause:** Every status from 400 to 501 counted as a gateway without positions.
- **Fix:** Those three are retried, and payments wait. [npm and C had it too](connectors-ended-rollback-check-early.md).
- **Test:** `payment_waits_until_an_overloaded_gateway_has_answered_the_check`, which failed before the fix.
