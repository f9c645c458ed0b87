# A gateway turned a paid npm quote into a conflict with its second receipt

- **Found by:** a model tester who wrote none of the product: `libraries/faulty_gateway_turns_npm_quote_into_conflict`.
- **Symptom:** The gateway proved the commission's receipt in place of the payment's.
- **Cause:** `fetchKeyReceipt` checked only the key's prefix.
- **Fix:** It also requires leg index 0. For a receipt with another deadline, the payer first asks for its own exact ID.
- **Tests:** `remit-on-cluster.js`: "one sponsored quote ...".
