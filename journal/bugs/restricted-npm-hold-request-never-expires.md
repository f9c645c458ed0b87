# On restricted gateways, an npm hold request never expired

- **Found by:** a model tester who wrote none of the product: `restricted_npm_hold_request_never_expires`.
- **Symptom:** `waitForHold` blocked the pump for 60 s after the expiry, and returned `unknown`.
- **Cause:** It needed a proof that the hold is not open, which a customer's token does not get.
- **Fix:** It returns `expired` once every gateway has refused that proof after proving a block beyond the expiry.
- **Limit:** That is the gateways' claim. While one is down, the result is still `unknown`.
- **Tests:** `remit-on-cluster.js`: "a till verifies the hold ...".
