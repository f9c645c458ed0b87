# A recovery made a fork's parked payments payable

- **Found by:** a model tester who wrote none of the product: `libraries/recovery_pays_parked_payment_of_abandoned_fork`.
- **Symptom:** After `relay trust`, the running relayer retried and paid 500 tokens that only the abandoned chain had sent.
- **Cause:** A parked payment does not record its block, and anyone may retry it. The manual asked the administrator to cancel them first.
- **Fix:** Ending a freeze raises `reviewEndSequence` to the next sequence number. Only the administrator pays lower numbers.
- **Cost:** After a freeze without a fork, too, each parked payment needs `redirectPayment`, because a wallet can call `trustHeader` without the command's
  question.
- **Tests:** `evm_payment_that_was_parked_before_a_freeze_needs_the_administrator`,
  `evm_each_payment_of_the_continuing_chain_is_paid_or_parked_once_across_forks_and_moves`.
