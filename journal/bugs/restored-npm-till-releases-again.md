# An npm till with restored or lost records released payments again

- **Found by:** a model tester who wrote none of the product: `libraries/restored_npm_till_releases_payments_again`.
- **Symptom:** A backup, and later an empty store, each released an invoice's payment and a capture again.
- **Cause:** The records were the till's only memory.
- **Fix:** It publishes the Rust terminal's signed position before each page of payments, through the same code in WebAssembly. A later position parks the
  payments below it and marks the open invoices. A till without records parks what was final before its construction.
- **Rejected:** A marker callback and a required first sequence number break every existing program, and a browser has no second storage for a marker.
- **Cost:** One more save and one round trip per page of payments. The first round waits up to 1 s for a silent spare gateway. A new till lists old captures as
  parked.
- **Tests:** `till-storage.test.js`: "restored or lost records release no payment again ...".
