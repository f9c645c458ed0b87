# `relay deploy` accepted a `--first-sequence` above the lane's next payment

- **Found by:** a model tester of the connectors, by reading.
- **Symptom:** The contract would neither pay nor park the lane's next payments.
- **Cause:** The command had no gateway, so it lacked [the check of `terminal` and `bridge`](high-first-sequence-skipped-payment.md).
- **First fix:** An account proof had to count the earlier payments. A payment that arrived while the command ran then confirmed a number that was too high.
- **Fix:** `--previous-contract` reads the number from the frozen predecessor, so nobody types it. For a typed number, the payment before it must have
  been final at the height of `--state`. That height precedes the command, and needs no comparison of clocks, as the command's start time would.
- **Cost:** A typed number above 1 needs `--gateway`, and a state that was synchronized after the last paid payment. A pruned payment counts as old. A number that is
  too low, or that payments had reached before the state was synchronized, stays undetected, because only the previous bridge knows what it has paid.
- **Test:** `payment_during_the_deployment_does_not_confirm_a_high_first_sequence`, and the end of
  `evm_balances_equal_the_payments_across_kills_a_second_relayer_a_stuck_transaction_and_a_reorganization`.
