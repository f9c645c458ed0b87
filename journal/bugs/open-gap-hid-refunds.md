# No refund was recorded while a gap was open

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** With one old gap, a refunded payment was accepted.
- **Cause:** The consumer searched for gaps or else for refunds, because a missing payment can have an earlier refund.
- **Fix:** Both searches run. Refunds that match no payment are stored until the gaps close. Rewinding the search instead would
  fail once those receipts are pruned.
- **Cost:** While a gap is open, a consumer downloads all of the account's outgoing receipts.
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `RefundBesideGap`.
