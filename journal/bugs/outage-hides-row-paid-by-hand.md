# A row that was paid by hand during an outage is paid again

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/outage_hides_row_paid_by_hand.

**How it shows.** The first run got `chain_unavailable`, a row was paid by hand, and the rerun paid it.

**Cause.** A run recorded its due rows only after it had read the chain.

**Fix.** It records them at the journal's last receipt when the chain is unreachable. Recording before the first request, as proposed, would
compare every batch of a new journal with the whole history.

**Cost.** After an outage, an outdated journal can ask for `--allow-repeat` without need.

**Test.** `row_that_was_paid_by_hand_during_an_outage_is_not_paid_again`.
