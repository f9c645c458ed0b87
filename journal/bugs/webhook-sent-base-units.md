# The webhook sent 12.50 EUR as 1250 of asset #2

- **Found by:** a model tester of reports.
- **Symptom:** Signed bodies had base units for an asset that was added after genesis.
- **Cause:** The webhook read its own list from disk, once for each backlog, and never the proven one with `--assets`.
- **Fix:** The consumer and the webhook share one list. A delivery waits until a proof defines its asset. That request is retried
  in the background, and no longer blocks payments.
- **Cost:** None.
- **Test:** `webhook_sends_a_new_asset_in_its_own_unit_despite_a_hangup_and_a_closed_standard_error`.
