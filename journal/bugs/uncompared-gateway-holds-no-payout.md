# Open: `--cross-check` holds no payout for a gateway that it cannot compare

- **Found by:** reading the code.
- **Symptom:** A bridge pays although another gateway, which can be on another fork, has been silent for 10 s, or serves a fork that none
  of the bridge's stored states verifies.
- **Cause:** Only a verified conflict stops a payout. A fork with other validator sets from before the oldest stored state is an invalid proof.
- **Why it is open:** To wait for such a gateway would let one dead or lying gateway halt all payouts.
- **Tests:** `known_issue_payout_waits_for_an_uncompared_gateway_that_is_silent`,
  `known_issue_payout_waits_for_an_uncompared_gateway_that_no_stored_state_verifies`.
