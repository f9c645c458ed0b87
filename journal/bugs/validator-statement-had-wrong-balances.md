# A validator's statement had wrong balances

**Found by.** The project's own records.

**How it showed.** Balances are derived backwards from the current proof, so every reward counted as if it had preceded the
period.

**Cause.** Rewards and slashed stake have no receipt.

**Fix.** A balance at the time of a proof is that proof's. Any other is `unknown` if a reward can lie in between. Between two
proofs, `unexplained` is the exact sum of rewards and stake changes.

**Cost.** Rewards are still not listed one by one: a new kind of receipt would stop every deployed client. A statement makes one
more request, for the candidates.

**Test.** `balance_that_a_reward_can_have_changed_is_unknown_unless_it_is_proven`.
