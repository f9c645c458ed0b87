# A validator's statement had wrong balances

**Found by.** The project's own records.

**How it showed.** Balances are derived backwards from the current proof, so every reward counted as if it had preceded the
period.

**Cause.** Rewards and slashed stake have no receipt.

**Fix.** A balance at the time of a proof is that proof's. Any other is `unknown` if a reward can lie in between. Between two
proofs, `unexplained` is the exact sum of rewards and stake changes.

**Cost.** Rewards are still not listed one by one: a new kind of receipt would stop every deployed client. A statement makes one
more request, for the candidates.

**Why a reward can have no entry.** An entry is proven, and no header commits to a reward: it is only a change of the state root in a term's
last block.

| also considered | why not |
|---|---|
| A receipt per reward | It changes block validity, and a [client cannot skip an unknown receipt](first-release-payer-stops-at-governance-receipt.md). |
| Account proofs before and after each such block | Nodes keep no past state, so only the current one can be proven. `--proof` and `--earlier-proof` do this from now on. |
| Computing it from the fees and attestations | The pool's value needs every receipt of every account in the term, which is a full node's work. |

**Test.** `known_issue_statement_has_no_entry_for_a_reward`;
`balance_that_a_reward_can_have_changed_is_unknown_unless_it_is_proven`.
