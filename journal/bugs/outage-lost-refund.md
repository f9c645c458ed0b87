# A short outage lost a refund for good

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** One gateway had pruned the refund and the other was down for seconds. `--accept` then released goods for refunded
  money.
- **Cause:** The cursor of outgoing receipts moved past whatever was unavailable.
- **Fix:** Unexamined receipts stay in stored ranges, each with a bound on its height, and are requested after every audit.
  `--accept` refuses a payment that such a range can follow.
- **Cost:** If no gateway retains them, the operator needs `--skip-refund-gaps`. 
- **Test:** The till model, `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without
  `UnexaminedRefund`.
