# The npm payer took a lagging backend's denial for absence

- **Found by:** a model tester who wrote none of the product: `leads/npm_reports_paid_order_as_failed`, `libraries/balancer_turns_npm_hold_into_conflict`.
- **Symptom:** An order that a retry had paid was `failed`, and up to 18 of 60 placed holds were `conflict` behind a load balancer.
- **Cause:** Any `not_found` counted, whatever heights it covered, and although other gateways had failed.
- **Fix:** `failed` needs the sender's receipts from the failure to a block after the call, or for over 256 of them every gateway's denial. A placed hold always
  has a terms receipt, so its denial is only retried. A quote's witness is absent only if every gateway denies it for that block.
- **Cost:** A quote that lost to another is `unknown` while a gateway is down. An old failure waits for a new block.
- **Tests:** `pay-on-cluster.js`: "a failed key has the result of the command line's retry, also at a gateway that denies it"; `remit-on-cluster.js`: "one
  sponsored quote ...".
