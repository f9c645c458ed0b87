# The fork check hid the surviving gateway from a restored quorum

**Found by.** A tester of the continuity rule: fork_check_ignores_surviving_gateway and restored_confirmation_forks_chain.

**How it showed.** A restored quorum kept finalizing its fork after the gateway with the original chain had returned. Release 0.4.0
stops. A `--trust-block` inside a volume snapshot also confirmed that snapshot a day later.

**Cause.** A gateway refused validators of a shorter fork, so that an abandoned gateway could not halt the chain. Both situations give
the validators the same inputs.

**Fix.** Safety decides: only a trusted block refuses a validator, and a confirmation counts for an hour.

**Cost.** abandoned_node_halts_continuing_chain is open again, unless the operators run `node --trust-block` as the runbook says:
`known_issue_gateway_of_a_longer_fork_stops_an_unconfirmed_chain`.

**Attempt.** A seat without a stored round watermark was not counted as a confirmation. empty_seat_confirms_restored_quorum still
forked, so that was not kept. The status would have to say that its sender is fenced.
