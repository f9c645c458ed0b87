# Two customers paid an invoice without an expiry

- **Found by:** a review of the documented limits.
- **Symptom:** Both were debited, and the second payment was parked.
- **Cause:** The ledger's entry for an invoice includes its expiry, so a request without one was sent as a plain transfer.
- **Fix:** The payer uses the end of the present period of 14 days as that expiry. A hash of the request shifts its periods.
- **Rejected:** A default expiry, or one in the request only: a bill with a term of 30 days would stop being payable.
- **Cost:** Such a payment takes a long entry of the asset's quota, and fails with `invoice_quota_exceeded` if that is full.
- **Still open:** Payments in different periods, so one in 336 of those that are an hour apart. The ledger keeps no entry beyond 15 days, so no rule
  can stop all (`known_issue_two_customers_pay_in_different_periods`).
- **Options for the rest, none built:** An entry's digest and bucket include its expiry, so two payments conflict only if they choose the same one. An expiry
  is at most 15 days ahead, so every rule by which payers choose it has a boundary. A payment could cross that only with a second entry, and a leg adds
  exactly one: a second leg would be a second payment. So the ledger needs a new leg, which is a feature.
  Adding the second entry to the existing leg would give each short-lived invoice an entry for 14 days. A payer cannot search the merchant's receipts on
  restricted gateways. The second payment is parked and can be refunded, so nothing is lost.
- **Tests:** `second_customer_cannot_pay_an_invoice_without_an_expiry`, `invoice_entry_outlives_its_transaction_and_changes_once_per_period`.
