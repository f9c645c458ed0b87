# A lagging backend hid a hold from a balance

- **Found by:** a model tester who wrote none of the product, in a checked record. The fix of [the holder proof](holder-proof-reveals-foreign-hold.md) had caused it.
- **Symptom:** One restricted gateway behind a load balancer lagged by 4 s. After a hold was final, 24 of 64 balances showed its amount as available.
- **Cause:** The claim that an account has no hold, which replaces a withheld proof, had no height. So an old claim was combined with a current record.
- **Fix:** `ControlsView` has a `height`, and the claim counts only for that block, exactly as a proof does.
- **Cost:** None. npm, C and the relayer read no held amounts.
- **Test:** `balance_ignores_a_claim_of_no_holds_from_before_the_question`, which failed before.
