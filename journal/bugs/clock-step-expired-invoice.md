# A step of the clock expired invoices

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** After a step of -45 s, an idle till opened an invoice that had expired 14 s before.
- **Cause:** The stored offset changed only at audits, up to 45 minutes apart.
- **Fix:** The terminal compares its estimate with the local clock five times a second, stores a changed offset and audits. Its
  monotonic clock counts time in suspend.
- **Cost:** None.
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `ClockStep`.
