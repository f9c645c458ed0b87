# The gateway of a longer fork switched the cross-check off

- **Found by:** a model tester of the [fix that holds payouts back](payout-precedes-cross-check.md).
- **Symptom:** The honest gateway is more than two blocks behind a fork, whose gateway refuses finality proofs, or relays the honest
  one's. The bridge paid 3 of 3 transfers of that fork, and never froze.
- **Cause:** A lower block was compared only with what the other gateways volunteered for its height. No answer counted as
  agreement, and no answer was tied to the payment's block.
- **Fix:** Gateways serve `/v1/proofs/ancestry`. Once a gateway has proven a lower block, the payment waits until that block is
  proven to be its ancestor, or until that gateway reaches the payment's height. The 10 s limit now covers only the compared
  gateway's own answers, so the source cannot use it up. A gateway that merely lags still stops nothing: an honest source proves
  the ancestry at once.
- **Cost:** If the other gateways are of 0.2.0, one that lags delays payouts by its lag.
- **A second cause:** The same tester let the fork elect its own sets, and restarted the bridge. The state from before the fork was
  only in memory, and the fork's gateway withheld the old headers, so the honest gateway's proofs looked invalid. The database now
  stores the latest state that all gateways have confirmed, once per term, or else its oldest usable one.
- **Limit:** If that state has expired, or the database has never held a state from before the fork, nothing verifies the honest
  gateway. That looks like a gateway with invalid proofs, which must not halt payouts.
- **Wrong guess:** The first design saw this case, and took it for one that no client can detect. It cannot be detected, but the
  client can refuse to pay.
- **Tests:** `payout_of_a_longer_fork_waits_while_its_gateway_withholds_the_comparison`,
  `restarted_bridge_verifies_a_chain_with_other_sets_without_the_gateway_of_its_fork`, `gateway_that_is_only_behind_stops_no_payout`.
