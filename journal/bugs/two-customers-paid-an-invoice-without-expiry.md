# Two customers paid an invoice without an expiry

- **Found by:** a review of the documented limits.
- **Symptom:** Both were debited, and the second payment was parked.
- **Cause:** The ledger's entry for an invoice includes its expiry, so a request without one was sent as a plain transfer.
- **Fix:** The payer uses the end of the present period of 14 days as that expiry. A hash of the request shifts its periods.
- **Rejected:** A default expiry, or one in the request only: a bill with a term of 30 days would stop being payable.
- **Cost:** Such a payment takes a long entry of the asset's quota, and fails with `invoice_quota_exceeded` if that is full.
- **Still open:** Payments in different periods, so one in 336 of those that are an hour apart. The ledger keeps no entry beyond 15 days, so no rule
  can stop all (`known_issue_two_customers_pay_in_different_periods`).
- **Tests:** `second_customer_cannot_pay_an_invoice_without_an_expiry`, `invoice_entry_outlives_its_transaction_and_changes_once_per_period`.
