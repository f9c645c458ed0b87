# Lagging gateways make a correct `--first-sequence` count as too high

- **Found by:** reading the code, after a model tester had shown it in the npm package and the C example.
- **Symptom:** A new terminal or bridge with a correct position stopped with "the lane has 0 payments", if its clock was behind and its
  first gateway lagged. An operator who lowered the number would process a payment twice.
- **Cause:** `check_counter` dated the start by the local clock and that gateway's blocks alone.
- **Fix:** Before such an audit counts, the consumer asks every gateway, and dates its start by the highest finalized block.
- **Cost:** A wrong position is refused two round trips later, or after the response timeout of a hung gateway.
- **Open:** If every gateway that answers lags, the Rust, npm and C clients still stop. Their inputs then equal those of a position that is too high.
- **Tests:** `lagging_gateway_does_not_refute_the_first_sequence_on_a_clock_that_is_behind`,
  `clock_and_gateways_that_all_lag_refute_a_correct_first_sequence`, and in `till.test.js`,
  "limit: gateways that all lag stop a new client whose clock is behind". The C example has no such test.
