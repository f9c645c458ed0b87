# A spare gateway's false denial made npm pay an order again

- **Found by:** a model tester who wrote none of the product, while testing the fix of `npm-submits-before-key-lookup.md`:
  `spare_gateway_makes_npm_repay_order`.
- **Symptom:** An order with a new deadline was paid twice, although the first gateway proved its receipt 50 ms later.
- **Cause:** The check ended at the first complete denial, so the fastest liar won.
- **Fix:** After such a denial, it waits up to 0.5 s for every gateway that answered the previous check in time.
- **Cost:** A keyed submission waits for the slowest responsive gateway, and once for 0.5 s when one hangs.
- **Tests:** `denials.test.js`.
