# A slow gateway expired every npm payment

- **Found by:** a model tester who wrote none of the product: `libraries/slow_gateway_expires_every_npm_payment`.
- **Symptom:** Behind one trickling or three paused gateways, the healthy one never got the payment.
- **Cause:** A gateway's turn of 2 s ended only after its pending requests, which can take 15 s each.
- **Fix:** Each gateway has its own loop, and the next starts after 2 s or at a failure. A stalled turn of `settlePayments` continues beside the next.
- **Tests:** `pay-on-cluster.js`: "gateways that never answer keep no payment from a later one".
