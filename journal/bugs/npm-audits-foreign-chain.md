# The npm payer reported a payment of the previous chain as expired

- **Found by:** a model tester who wrote none of the product: `libraries/npm_reports_payment_of_exported_chain_as_expired`.
- **Symptom:** After `genesis export`, a stored, paid payment was `expired`, and signing anew paid twice.
- **Cause:** The audit proved the absence of a receipt on whichever chain the client had.
- **Fix:** Both functions throw `foreign_chain` if the transaction's chain prefix is not the client's. That also covers payments that 0.4.0 has stored.
- **Tests:** `pay-on-cluster.js`: "a stored payment of another chain is not expired".
