# An old service file pinned a leaked operator key again

- **Found by:** a model tester of the light client, by reading.
- **Symptom:** `light import-checkpoint --operator NEW` replaces a leaked key. The service then starts the terminal with its old
  `--operator`, which silently pinned the leaked key again, for the next import.
- **Cause:** The fix that lets `--operator` replace a pinned key treated a flag in a restart script as a new decision.
- **Fix:** The database lists the keys that it has replaced. `terminal` and `bridge` ignore such a key with a warning. Stopping
  would be as safe, but would take a till down for a setting that matters only at the next import.
- **Cost:** A table in format 3. Going back to an earlier key takes `light import-checkpoint --operator`.
- **Tests:** `replaced_operator_key_is_not_pinned_again`, and `client_commands/offline.rs`.
