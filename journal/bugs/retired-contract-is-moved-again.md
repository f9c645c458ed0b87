# A second move from a retired contract repeated payouts

- **Found by:** a model tester who wrote none of the product, while testing the fix of `moved-lane-exceeds-limit.md`: `retired_contract_is_moved_again`.
- **Symptom:** A command that still named the first contract deployed a third one at the first's number.
- **Cause:** `deploy` accepted a retired contract, because a wallet or a failed run can have retired it.
- **Fix:** It refuses that without `--allow-retired` or `--resume`.
- **Rejected:** Recording the successor in the old contract needs its administrator a second time, in the middle of the command.
- **Tests:** `evm_balances_equal_the_payments_across_kills_a_second_relayer_a_stuck_transaction_and_a_reorganization`.
