# A false asset file changed an amount that was sent

**Found by.** A review of the payer. It was a part of the known issue `asset_file_is_not_authenticated`.

**Symptom.** With four decimals for EUR in `--assets FILE`, `issuer mint --amount 2` minted 200.00 EUR, although the command had a proof of the assets.

**Cause.** A command asked for the assets only if its input was invalid with the known ones.

**Fix.** A sender replaces a file that defines assets beyond genesis with the proven list before it reads an amount. Without a proof it signs nothing, and still reports earlier runs.

**Regression.** A model tester found that `transfer` recorded no start before that request, so a payment by hand after an interruption was repeated. It now does:
`payment_by_hand_after_a_kill_during_the_check_of_an_asset_file_is_not_repeated`.

**Cost.** About two slots for such a command. The service, npm and C have no such file.

**Open.** Commands that send nothing still trust the file.

**A regression.** A model tester found that an outage which ended between that request and the run gave `refused`. It gives `chain_unavailable` now, which asks for a rerun.

**Test.** `false_asset_file_changes_no_amount_that_is_sent`.
