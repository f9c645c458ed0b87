# Open: a restored consumer acts again if its clock and all its gateways lag

- **Found by:** reading the code.
- **Symptom:** A new or restored terminal or bridge without `--first-sequence` processes a payment from before its start, which its
  predecessor can have processed.
- **Cause:** It dates its start by the local clock and by finalized blocks. If both precede that payment, the payment appears to be new.
- **Why it is open:** Its inputs then equal those of a consumer that really started before the payment, and that must process it.
- **Test:** `known_issue_gateways_that_all_lag_make_no_old_payment_new`.
