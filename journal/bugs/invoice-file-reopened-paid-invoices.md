# `--invoices` with `--first-sequence` reported paid invoices as unpaid

- **Found by:** a model tester of the terminal, by reading; another reproduced it.
- **Symptom:** A new database that replaced a lost one, with the same invoice file, reported the invoices that the skipped payments had paid as `open`.
- **Cause:** It dated a listed invoice at its import, like a sale that has just been opened. But the list can be older than the skipped payments.
- **Fix:** An invoice that is imported while the lane's latest payment is a skipped one is `unknown` until it is paid or cancelled.
- **Cost:** So is a new list, on a till that takes over a used lane and has had no payment yet.
- **Related:** [A further payment of such an invoice released its goods](skipped-payment-left-invoice-payable.md).
- **Test:** `listed_invoice_that_a_skipped_payment_can_have_paid_is_not_reported_as_unpaid`.
