# An issuer could take a balance as a fee

**Found by:** a model tester of the ledger.

**How it showed:** The issuer raised the fee just before a signed transfer of 1.00 USD, and lowered it after. The transfer paid
the whole balance.

**Cause:** An online transaction has no maximum fee, and `SetFees` applied from the next transaction.

**Fix:** Protocol version 3 publishes a rise at once and charges it 600 s after the latest `SetFees` of the asset. 300 s would
cover the longest validity, but not the age of the state that the signer has read. The exact minimum over a window would let free
actions grow the state, so each asset has one cap, whose time restarts. The caps are outside `GovernanceState`, which deployed
clients decode. They enter the hash and the snapshot only while there are any, which leaves the released vectors valid.

**Cost:** An existing chain must schedule the version. A client that does not read the published fee is still exposed after the
delay.

**Test:** `fee_rise_is_charged_600_seconds_after_the_latest_change_and_a_cut_at_once`, `chain-version-3.json` in the history
checker, and `chain_is_upgraded_one_node_at_a_time_and_switches_to_each_later_version_under_load`.

**What remains:** Version 2, whose charges the first test pins too. The promises therefore assume a later version. Its stored blocks must replay, so the charge cannot
change. Honest proposers could withhold transfers after a rise, but a signed transfer does not show when it was signed, and one proposer
that colludes with the issuer, or runs 0.2.0, would include it anyway. Once all nodes are upgraded, the switch takes one command.
