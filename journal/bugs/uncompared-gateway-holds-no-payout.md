# Open: `--cross-check` holds no payout for a silent gateway

- **Found by:** reading the code.
- **Symptom:** A bridge pays although another gateway, which can be on another fork, has proven no block for 10 s.
- **Cause:** Only a verified conflict stops a payout.
- **Why no fix is possible:** A silent gateway on another fork and a dead one on the same chain give the bridge the same input. With the dead one
  it must pay, because one honest gateway suffices for that. `gateway_that_answers_no_cross_check_stops_no_payout` requires the payout that the
  test below forbids, with the same fault. Requiring a majority of answers fails both: one of two gateways would halt all payouts, and two
  gateways of a fork would outvote a silent third.
- **Test:** `known_issue_payout_waits_for_an_uncompared_gateway_that_is_silent`.
