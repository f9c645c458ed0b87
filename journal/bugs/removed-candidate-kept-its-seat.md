# `remove-candidate` succeeded although the candidate could not leave

**Found by.** A model tester of issuers and governance.

**How it showed.** In a set of two seats, it was still seated five elections later.

**Cause.** An election unseats at most a third of the set, and at most `max_swap_count`. Both can be zero.

**Fix.** The command refuses such a removal and names the cause. `--allow-seated` records it for when the set has grown. The
election rule is unchanged.

**Test.** `checks_of_the_chain_stop_an_ineffective_or_repeated_action_but_not_a_rerun`.
