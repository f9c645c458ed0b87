# `relay trust` lowered the contract's height without a fork

**Found by.** A model tester of the clients.

**How it showed.** After a guardian's freeze, the unsynced state file of the deployment took the contract from height 11 to 1.
Nothing was paid twice.

**Cause.** A frozen contract accepts any height, because a false chain can be of any length. The command compared nothing.

**Fix.** It refuses a lower state, unless `--allow-lower-height` confirms a false chain.

**Cost.** One more option in that recovery.

**Test.** The end of `evm_balances_equal_the_payments_across_kills_a_second_relayer_a_stuck_transaction_and_a_reorganization`.
