# The simulated operator did not recover a set of the upgrade

- **Found by:** The simulator. Seeds 48000000 to 48019999 ran on 20d4f82a, the last 4,000 with compound transactions. 19,997 passed, and none broke a rule of safety.
- **Symptom:** In seed 48014221, the chain never resumed. 0.4.0 fails it too.
- **Cause:** An error of the simulator, the same as [in its time limits](simulator-missed-a-set-of-the-upgrade.md). During the upgrade from version 1, fenced seats held a third of a set that the final
  chain did not know yet. So the simulated operator saw no reason for `signer recover`.
- **Fix:** It also checks the sets of the decided blocks beyond the lag. The recovery then succeeds.
- **Test:** `operator_recovers_fenced_seats_of_a_set_that_the_upgrade_has_not_finalized`.
