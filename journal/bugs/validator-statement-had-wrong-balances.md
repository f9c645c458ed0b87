# A validator's statement had wrong balances

**Found by.** The project's own records.

**How it showed.** Balances are derived backwards from the current proof, so every reward counted as if it had preceded the
period.

**Cause.** Slashed stake has no receipt, and before protocol version 4 a reward has none.

**Fix.** A balance at the time of a proof is that proof's. Any other is `unknown` if a reward can lie in between. Between two
proofs, `unexplained` is the exact sum of rewards and stake changes.

From version 4, a reward has the receipt of an ordinary payment, from the zero address to the owner's lane 255. A new kind of receipt
would [stop every deployed client](first-release-payer-stops-at-governance-receipt.md), but this one reconciles in released statements too.

**Cost.** A statement makes one more request, for the candidates. A term's last block has up to one more receipt per seat and asset:
90 with 45 seats and two assets. A terminal on an owner's lane 255 sees payments without a reference.

| also considered | why not |
|---|---|
| A receipt with a new result code in the owner's outgoing stream | Released statements would show it as a failure. A payer needs its account's whole outgoing history, and a cold owner account would always have a pruned gap. |
| Account proofs before and after each such block | Nodes keep no past state, so only the current one can be proven. `--proof` and `--earlier-proof` do this from now on. |
| Computing it from the fees and attestations | The pool's value needs every receipt of every account in the term, which is a full node's work. |

**Test.** `statement_with_a_reward_reconciles`; `each_reward_is_an_incoming_payment`;
`balance_that_a_reward_can_have_changed_is_unknown_unless_it_is_proven`.
