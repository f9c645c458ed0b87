# The rerun of a successful `set-signers` failed

**Found by.** A model tester of the payer.

**How it showed.** The action had removed one of its own signers, and the rerun said that signatures were missing.

**Cause.** The current signers were checked before the journal was opened. `submit` did the same, and `staking unbond` with the
remaining stake.

**Fix.** Such a check yields a refusal that applies only if a row needs a signature.

**Test.** `rerun_reports_an_action_that_has_removed_its_own_signer`.
