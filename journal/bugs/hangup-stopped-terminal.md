# SIGHUP stopped a terminal under `nohup`

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** It exited with 0, without a message.
- **Cause:** Its handler replaced the inherited disposition.
- **Fix:** Consumers ignore SIGHUP, as nodes do.
- **Cost:** None.
- **Test:** `webhook_sends_a_new_asset_in_its_own_unit_despite_a_hangup_and_a_closed_standard_error`.
