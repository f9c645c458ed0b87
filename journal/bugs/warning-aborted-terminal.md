# A warning aborted a terminal whose standard error was closed

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** The first failed delivery ended the process with SIGABRT.
- **Cause:** `eprintln!` panics.
- **Fix:** Diagnostics ignore write errors, and a consumer queues its warnings for another thread.
- **Cost:** Beyond 1,024 queued warnings, further ones are dropped.
- **Test:** `webhook_sends_a_new_asset_in_its_own_unit_despite_a_hangup_and_a_closed_standard_error`.
