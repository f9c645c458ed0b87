# `--invoices` with `--first-sequence` reported paid invoices as unpaid

- **Found by:** a model tester of the terminal, by reading; another reproduced it.
- **Symptom:** A new database that replaced a lost one, with the same invoice file, reported the invoices that the skipped payments had paid as `open`.
- **Cause:** It dated a listed invoice at its import, like a sale that has just been opened. But the list can be older than the skipped payments.
- **Fix:** An invoice that is imported while the lane's latest payment is a skipped one is `unknown` until it is paid or cancelled.
- **Cost:** So is a new list, on a till that takes over a used lane and has had no payment yet.
- **Open:** A further payment of such an invoice releases its goods, as for any `unknown` one. Parking it would also park the payments of all
  unpaid rows. The chain cannot say which rows the lost database has settled: receipts are pruned, and an acceptance has none.
  Remove the paid rows from the file. `known_issue_invoice_of_a_skipped_payment_is_released_once` shows it.
- **Test:** `listed_invoice_that_a_skipped_payment_can_have_paid_is_not_reported_as_unpaid`.
