# `--cross-check` missed a shorter fork

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** With one fork 20 blocks behind, the bridge paid from both and only logged timeouts.
- **Cause:** The check asked only for the client's own height, which the shorter fork never had in time.
- **Fix:** Both gateways prove the lower height, and the two blocks are compared. An earlier copy of the state verifies a gateway
  in a dropped term. A gateway that shows an old block is compared without the flag too.
- **Cost:** A few requests for each audit of a lagging gateway. The check still delays no payment, so a payout can precede the
  freeze. A fork that is in a term before the stored state's is compared when it reaches that term.
- **Test:** `cross_check_freezes_on_a_shorter_fork_in_the_same_or_an_earlier_term`.
