# A restore allowed a second acceptance

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** A backup from before an acceptance and a cancellation was restored unnoticed, and the payment settled another
  invoice.
- **Cause:** The marker counted only payments, and `invoice` neither checked nor wrote it.
- **Fix:** Acceptances, cancellations and expiries raise a revision. Every writer checks and writes the markers under the write
  lock. A copy, or a database that continues after losing revisions, accepts none of the parked payments that it holds.
- **Cost:** After a move to another file, older parked payments can only be refunded.
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `Revision` and without `UnknownAcceptance`.
