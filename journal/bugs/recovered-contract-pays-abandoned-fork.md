# A recovered contract paid stored proofs of the abandoned fork

- **Found by:** a model tester who wrote none of the product: `libraries/recovered_contract_pays_abandoned_fork_again`.
- **Symptom:** After `relay trust`, an account without a role got 500 tokens for a proof of the stopped chain.
- **Cause:** Both chains had the same validator set, and the contract sees a conflict only between neighbouring heights.
- **Fix:** A proof whose certified slot is not after the trusted header's proves no payment, and neither advances nor freezes the contract. `--fork-height`
  first advances the state to the present. See `journal/contract-recovery.md`.
- **Rejected:** A lower bound on the height, as the tester proposed, fails when the abandoned chain is the longer one.
- **Wrong guess:** Refusing every older proof would stop the lane for good when the recovery follows the term's handoff. That handoff may still supply the set
  that the trusted header names, and the relayer no longer uses it as an anchor: `evm_relayer_pays_although_the_handoff_precedes_the_recovery`.
- **Tests:** `evm_each_payment_of_the_continuing_chain_is_paid_or_parked_once_across_forks_and_moves`.
