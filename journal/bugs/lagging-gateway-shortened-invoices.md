# A gateway that lags on purpose shortened invoices

- **Found by:** the project's own records.
- **Symptom:** Old audits that advanced looked like a clock that is ahead.
- **Cause:** The latest audit alone set the offset.
- **Fix:** Every final block, from either connection, gives a lower bound that decays by only 100 ppm.
- **Cost:** If all gateways lag from the start of the process, its inputs equal those of a wrong clock. That stays open, because
  [no rule can separate them](npm-till-accepts-behind-lagging-gateway.md): `new_till_whose_clock_is_ahead_takes_its_first_payment` requires the other
  expiry from the same input.
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `TimeLowerBound`; `gateways_that_all_lag_from_the_start_shorten_invoices`.
