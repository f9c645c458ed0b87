# A restored till released a cancelled invoice

- **Found by:** a model tester who wrote none of the product (`open/limits/restored_terminal_releases_cancelled_invoice`).
- **Symptom:** `cancelled` became `paid`.
- **Cause:** A restore made the status unknown, and left the invoice payable. A copy without parked payments did not even do that.
- **Fix:** Every copy marks its open invoices, and so does a restore in place unless the latest marker shows no later revision. Their payments are
  parked.
- **Cost:** A moved database looks the same. Its open invoices no longer expire, and need `--accept` or `--invoices-unpaid`. So do those of a
  recovered fork.
- **Tests:** `copy_does_not_release_an_invoice_that_its_original_can_have_settled_or_cancelled`, the guard `RestoredInvoice` of the model.
