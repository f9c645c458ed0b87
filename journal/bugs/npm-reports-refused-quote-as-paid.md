# The npm payer reported a refused sponsored quote as paid

- **Found by:** a model tester who wrote none of the product: `leads/npm_reports_refused_quote_as_paid`.
- **Symptom:** Two quotes of one order with different agents were both `paid`.
- **Cause:** The witness of a quote without a payout is the sponsor's fee receipt, which the ledger also writes for refused legs.
- **Fix:** The witness must be in the block of the key's receipt, and the customer's proven receipts to the end of that block must lack the transaction's
  refusal. That needs one gateway, and no denial.
- **Cost:** A sponsored quote's result waits for one more final block.
- **Tests:** `remit-on-cluster.js`: "one sponsored quote of an order is paid, whatever a backend claims".
