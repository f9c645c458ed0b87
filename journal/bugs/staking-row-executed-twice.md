# A staking row executed twice

**Found by:** a model tester of the payer.

**How it showed:** `staking bond --batch NAME` was rerun on another machine while the first transaction was in flight, and the
stake rose twice.

**Cause:** The payer relied on single-use salts, from which version 2 exempts staking actions.

**Fix:** Protocol version 3 has no exemption.

**Cost:** An existing chain must schedule the version.

**Test:** `staking_action_uses_up_its_salt`.
