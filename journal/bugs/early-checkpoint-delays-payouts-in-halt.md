# A checkpoint of a set that has not signed yet delays payouts in a halt

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** On a synthetic chain that halts exactly at a term's root, a gateway offers that root's checkpoint. The relayer submitted it,
  and then could not pay a final payment, although its other gateway was honest.
- **Cause:** A checkpoint leaves the contract only the new set, and a payout needs a proof by a held set.
- **Fix:** The relayer takes no checkpoint beyond the term whose set has signed the gateway's verified head. It also reloads the contract's
  state if a recovery has changed the set but not the block.
  Anyone else can still submit that checkpoint. So `payOut` accepts a dropped set's proof if its header has the contract's finalized hash, and
  the relayer sends one while no gateway can prove a head. Rust accepts payments below its finalized header in the same way.
- **Cost:** One more request per set change. The ABI and the verdicts of `submitProof` are unchanged. A contract of 0.2.0 still waits, until its
  lane is moved or it is frozen and recovered.
- **Tests:** `evm_relayer_pays_in_a_halt_although_a_gateway_offers_the_checkpoint_of_the_next_term`,
  `evm_relayer_pays_in_a_halt_after_an_early_checkpoint`, `evm_dropped_set_pays_only_from_the_finalized_header_of_a_usable_contract`.
- **Wrong guesses:** That there is no bug, because an honest gateway serves no such checkpoint. Then, that any halt between an election and
  its switch suffices. The root is the old term's last block, so only that one height does.
  Last, that a payout without a held set needs a new function. The existing proof already carries the header.
