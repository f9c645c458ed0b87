# A small step of the clock extended invoices

- **Found by:** a model tester of the fixes.
- **Symptom:** After a step of 4 s, every invoice lasted 4 s longer.
- **Cause:** Each audit that was not stale adopted the local clock.
- **Fix:** Once the estimate is confirmed, only final blocks raise it.
- **Cost:** None.
- **Test:** `small_step_of_the_clock_extends_no_invoice`.
