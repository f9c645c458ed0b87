# The default state could lose `--operator NEW`

- **Found by:** reading the code.
- **Symptom:** The old key stayed pinned if the command verified no higher block, or if a command that had started earlier ended later.
- **Cause:** `save_state` wrote the key only with a higher finalized block, and wrote the key that its own command had loaded.
- **Fix:** `load_state` stores a new key at once, under the file's lock, and `save_state` keeps the stored one.
- **Cost:** With `--operator`, a command writes the state even if it then fails.
- **Tests:** `command_that_ends_later_keeps_a_new_operator_key`, `default_state_ignores_a_replaced_operator_key`.
