# After a lane's move, the limit restarted and the old contract could pay again

- **Found by:** a model tester who wrote none of the product: `libraries/moved_lane_exceeds_limit_and_pays_twice`.
- **Symptom:** 1,405 USD passed a limit of 1,000, and `relay trust` revived the old contract, which repeated a payout.
- **Cause:** Neither contract knew of the other.
- **Fix:** `deploy --previous-contract` retires the old contract before it deploys, and passes that one's windows to the constructor. Released contracts have no
  function for either, so their windows are read from storage, and a role marks them as retired for `relay trust`.
- **Cost:** A move needs the old contract's administrator, one more transaction and about 270 more reads. The imported amount counts from the last payout, so
  that the arguments stay equal for `--resume`.
- **Limit:** A wallet can still call `trustHeader` on a retired contract of 0.4.0 or earlier, until its administrators renounce their role.
- **Tests:** `evm_moved_lane_keeps_its_limit_and_retires_the_contract_of_every_release`.
