# A checkpoint of a set that has not signed yet delays payouts in a halt

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** On a synthetic chain that halts exactly at a term's root, a gateway offers that root's checkpoint. The relayer submitted it,
  and then could not pay a final payment, although its other gateway was honest.
- **Cause:** A checkpoint leaves the contract only the new set, and a payout needs a proof by a held set.
- **Fix:** The relayer takes no checkpoint beyond the term whose set has signed the gateway's verified head. It also reloads the contract's
  state if a recovery has changed the set but not the block.
- **Cost:** One more request per set change.
- **Open:** Anyone else can submit that checkpoint. The payments then wait until the chain continues, or the administrator freezes and
  recovers the contract. A fix needs a payout without a proof, which is a new interface, or verdicts that differ from Rust's. It was not attempted.
- **Tests:** `evm_relayer_pays_in_a_halt_although_a_gateway_offers_the_checkpoint_of_the_next_term`,
  `known_issue_evm_early_checkpoint_delays_payouts_in_a_halt`.
- **Wrong guesses:** That there is no bug, because an honest gateway serves no such checkpoint. Then, that any halt between an election and
  its switch suffices. The root is the old term's last block, so only that one height does.
