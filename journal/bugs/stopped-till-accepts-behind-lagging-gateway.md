# A stopped till accepts a refunded payment behind a lagging gateway (open)

- **Found by:** a model tester of the latest fixes.
- **Symptom:** A terminal parks a payment and stops. The first of its two gateways serves account proofs 3 s late, and the second
  is healthy. `invoice --accept`, started right after the refund is final, accepts the payment. With the till's clock 60 s behind,
  a lag of 20 s has that effect 10 s after the refund.
- **Cause:** `create_refund_search` uses `fetch_settled_account`, which waits only for that gateway's next block, and judges
  staleness by the raw local clock. A gateway that lags by less than 5 s and four slots passes with blocks from before the refund.
- **Fix:** None yet. The account's block time must reach `chain_time_ms` of `audit_and_accept_payments`, as it must for a running
  terminal.
- **Test:** `known_issue_stopped_till_misses_a_refund_behind_a_lagging_gateway`.
