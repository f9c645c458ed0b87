# One capture obtained cash and goods

- **Found by:** a model tester who wrote none of the product (`open/consumers/capture_also_settles_invoice`).
- **Symptom:** A pick-up hold with an open invoice's reference also paid that invoice.
- **Cause:** The holder chooses the reference, and the terminal treated the capture as any payment.
- **Fix:** It is parked as `capture_names_invoice`. `invoice --accept` is the merchant's consent, so no new option was needed.
- **Cost:** A shop that settles invoices with holds needs that command.
- **Tests:** `capture_and_payment_for_a_restored_invoice_are_parked`, the guard `Capture` of the model.
