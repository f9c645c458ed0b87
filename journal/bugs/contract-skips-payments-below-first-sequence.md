# `relay deploy` accepted a `--first-sequence` above the lane's next payment

- **Found by:** a model tester of the connectors, by reading.
- **Symptom:** The contract would neither pay nor park the lane's next payments.
- **Cause:** The command had no gateway, so it lacked [the check of `terminal` and `bridge`](high-first-sequence-skipped-payment.md).
- **Fix:** An account proof must count the earlier payments before the deployment. A block of any age can confirm the number. Only a
  settled one refutes it.
- **Cost:** A `--first-sequence` above 1 needs `--gateway`. In a halt, a payment of the last final block is not counted yet. A number that is
  too low stays undetected, because only the previous bridge knows what it has paid. So does one that is too high, if new payments
  reach it before the settled block, which follows the command's start by seconds.
- **Test:** The end of `evm_balances_equal_the_payments_across_kills_a_second_relayer_a_stuck_transaction_and_a_reorganization`.
- **Still open:** The number that new payments reach: `known_issue_payment_during_the_deployment_confirms_a_high_first_sequence`. That test
  pays while the command reads `--key`, because a delayed gateway request would time out on a loaded machine. A fix must therefore take
  the command's start time before that read.
