# A restored copy expired an invoice that had been paid

- **Found by:** a model tester of the clients.
- **Symptom:** A till was backed up with an open invoice and its parked overpayment, which was then accepted. Restored to a new
  file, it reported that invoice as `open`, and then as `expired`.
- **Cause:** A copy treated its parked payments as possibly accepted, but not its open invoices as possibly settled by them.
- **Fix:** If a copy holds an unresolved parked payment, or another database's marker counts more ended invoices, its open invoices
  stay `unknown` until they are paid or cancelled.
- **Cost:** After moving such a till, those invoices do not expire by themselves.
- **Limit:** On another machine, a copy without parked payments reports an invoice that the original has cancelled as `open`, and
  then `expired`. A payment before its expiry releases its goods. A cancellation is not on the chain, so that copy has the same bytes
  and the same input as a complete one, whose invoices must expire after an ordinary move; the test below requires that.
  `copy_without_markers_expires_a_cancelled_invoice` shows it.
- **Test:** `copy_does_not_report_an_invoice_as_unpaid_that_its_original_can_have_settled`.
