# `--cross-check` ignored a fork that no stored state verified

- **Found by:** reading the code.
- **Symptom:** A bridge paid although another gateway served a fork with other validator sets, which began before the bridge's oldest stored state.
- **Cause:** A state from before the fork had to come from the gateways of the bridge's own side, which can withhold it.
- **Fix:** If no other state verifies a gateway's block, the comparison starts at that gateway as a new client would: from the genesis document,
  which the chain ID authenticates, or from the pinned operator's checkpoint. Either must be unexpired.
- **Cost:** A gateway that serves invalid proofs causes up to two more catch-ups per comparison, within the same 10 s. A listed gateway that
  holds the operator's key can freeze a running client; it still cannot make it pay.
- **Rejected:** Holding the payout until the bridge's own side serves the ancestors would let one liar halt a bridge whose honest gateway lacks
  old headers.
- **Test:** `genesis_block_or_checkpoint_verifies_a_fork_that_no_stored_state_does`.
