# A stopped till accepts a refunded payment behind a lagging gateway (open)

- **Found by:** a model tester of the fixed clients.
- **Symptom:** A terminal parks a payment and stops. The first of its two gateways serves account proofs 3 s late, and the second
  is healthy. `invoice --accept`, started right after the refund is final, accepts the payment.
- **Cause:** `create_refund_search` uses `fetch_settled_account`, which waits only for a block above the first one that it saw. A
  gateway that lags by less than the staleness limit, 5 s and four slots, passes that check with blocks from before the refund. A
  running terminal must audit a block that is later than the command's start.
- **Fix:** None yet. The search needs the running terminal's bound on the block's time.
- **Test:** `known_issue_stopped_till_misses_a_refund_behind_a_lagging_gateway`.
