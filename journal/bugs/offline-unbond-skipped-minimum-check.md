# `submit` unbonded to below the minimum stake

**Found by.** A model tester of issuers and governance.

**How it showed.** Two files that each passed the check when they were built were both submitted, and the owner lost its seat.

**Cause.** Only the build checked the remaining stake.

**Fix.** `submit` checks it again, unless the row has executed.

**Cost.** `submit` needs `--allow-below-minimum` too.

**Test.** `unbonding_below_the_minimum_stake_needs_a_confirmation`.
