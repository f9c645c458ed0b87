# An npm till without records invited refunds of released payments

- **Found by:** A model tester who wrote none of the product: `npm_till_without_records_mislabels_released_payments`.
- **Symptom:** After the loss of its records, it listed payments whose goods were released as `unknown_invoice`.
- **Cause:** `possibly_released` replaced only the verdict "release", which needs an invoice.
- **Fix:** It replaces every verdict of a payment that precedes the records.
- **Cost:** None. The C library and the relayer have no such label.
- **Test:** `till-rollback.test.js`: "a till without records does not report ...", which failed before.
