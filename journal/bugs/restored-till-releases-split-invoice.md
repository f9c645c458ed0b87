# A restored till released an invoice that two partial payments had settled

- **Found by:** a model tester who wrote none of the product (`open/consumers/restored_terminal_releases_split_invoice_twice`).
- **Symptom:** 60 USD before the backup and 40 USD after it were accepted. A new payment released the goods again.
- **Cause:** The backup's parked payments and the skipped ones were summed separately.
- **Fix:** Adding the sums would still miss an acceptance with another reference. So the sum is gone: every payment for an invoice that a lost
  database can have ended is parked, by the rule that all terminals share.
- **Cost:** See [the cancelled invoice](restored-till-releases-cancelled-invoice.md).
- **Tests:** `restored_terminal_parks_the_payment_of_an_invoice_that_partial_payments_have_settled`.
