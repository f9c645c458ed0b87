# A stall was taken for a wrong clock

- **Found by:** a model tester of terminals and the bridge, and one of recorded histories.
- **Symptom:** After one audit in a stall of 30 s, a new invoice for 20 s had already expired.
- **Cause:** An old block counted as proof of a wrong clock if it was higher than the previous audit, of any age.
- **Fix:** The estimate runs on the monotonic clock from the last current audit. It falls only after two old audits that advance
  at the rate of time, and never below what any final block implies.
- **Cost:** A till whose clock is ahead needs about 3 s of audits.
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `TimeLowerBound`.
