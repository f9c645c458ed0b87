# A stopped till accepted a refunded payment behind a lagging gateway

- **Found by:** a model tester of the latest fixes.
- **Symptom:** A terminal parks a payment and stops. The first of its two gateways serves account proofs 3 s late, and the second
  is healthy. `invoice --accept`, started right after the refund is final, accepted the payment. With the till's clock 60 s behind,
  a lag of 20 s had that effect 10 s after the refund.
- **Cause:** The search waited only for one gateway's next block, and judged staleness by the raw local clock. It never asked the
  second gateway, so it also missed a fork.
- **Fix:** `fetch_later_account` needs a block that passes two independent bounds. Its time must follow the call by the corrected
  clock, which covers gateways that all lag. Its height must exceed the verified finalized height of every gateway that answers,
  which covers a clock that was set back after the terminal stopped. That block is then compared with the other gateways, and a
  conflict freezes the database.
- **The same mistake elsewhere:** The time for a running terminal's audit was too early in two ways. The stored offset is zero for
  errors up to 1 s, and a refund is final sooner than that, so the bound now adds 1 s. And gateways that all lag look like a fast
  clock, and lowered the bound, so it is now never below the local clock.
- **Cost:** An acceptance takes 1 s longer, and on a stopped till 10 to 15 s longer if a gateway hangs. A till whose clock is more
  than about 10 s ahead accepts no parked payment until the clock is set; it still takes exact payments.
- **Tests:** `tests/client/consumer/acceptance.rs`, and `audit_for_an_acceptance_is_later_than_the_request_*`.
