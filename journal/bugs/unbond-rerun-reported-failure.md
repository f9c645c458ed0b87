# The rerun of a successful `staking unbond` failed

**Found by.** A model tester of issuers and governance.

**How it showed.** It said that the remaining stake would be below the minimum.

**Cause.** The check ran before the journal was read, so it subtracted the amount twice.

**Fix.** The check applies only if the action needs a signature.

**Test.** `unbonding_below_the_minimum_stake_needs_a_confirmation`.
