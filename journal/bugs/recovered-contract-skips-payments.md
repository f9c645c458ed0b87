# A recovered contract skipped the payments whose numbers a fork had used

- **Found by:** a model tester who wrote none of the product: `libraries/recovered_contract_skips_later_payments`.
- **Symptom:** 300 USD on the continuing chain were neither paid nor parked.
- **Cause:** `trustHeader` kept `nextSequence`, which counted the abandoned chain's payments.
- **Fix:** `relay trust` and `deploy --previous-contract` require `--fork-height` or `--no-fork`. `recoverFromFork` returns to the first payment above that
  height, and parks payments until it reaches an unused number. See `journal/contract-recovery.md`.
- **Rejected:** Checking only that the lane has as many payments as the contract has processed still skips those that the continuing chain got during the fork.
- **Tests:** `evm_each_payment_of_the_continuing_chain_is_paid_or_parked_once_across_forks_and_moves`.
