# An interrupted move after a fork skipped payments

- **Found by:** a model tester who wrote none of the product, while testing the fix of `recovered-contract-skips-payments.md`:
  `interrupted_move_skips_payments`.
- **Symptom:** The start transaction of `deploy --previous-contract` failed. `relay trust --no-fork`, which the error advised, started the new contract above
  the numbers that it had to park.
- **Cause:** My first fix deployed at the highest used number, and only the start transaction went back from there.
- **Fix:** The constructor gets both numbers, so any start is correct.
- **Tests:** `evm_each_payment_of_the_continuing_chain_is_paid_or_parked_once_across_forks_and_moves`, whose moves now start with a plain `trustHeader`.
