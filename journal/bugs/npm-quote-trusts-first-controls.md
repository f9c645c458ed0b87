# One gateway's false threshold let an npm quote spend a shared account

- **Found by:** a model tester who wrote none of the product: `libraries/false_threshold_lets_npm_quote_spend_shared_account`.
- **Symptom:** A 2-of-2 treasury paid 1,000,000 USD, because the customer's signature completed the dealer's.
- **Cause:** `signQuote` read the dealer's controls, which have no proof, from the first gateway.
- **Fix:** As in Rust: every answering gateway must agree, and a majority must answer unless the dealer's own key is the only signer.
- **Cost:** `signQuote` waits up to a request timeout for a silent gateway.
- **Tests:** `remit-on-cluster.js`: "one quote of an order is paid".
