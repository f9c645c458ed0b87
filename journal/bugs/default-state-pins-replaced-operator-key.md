# Open: `--operator` pins a replaced key in the default state again

- **Found by:** reading the code, after the same bug was fixed in `terminal` and `bridge`.
- **Symptom:** After `transfer --operator NEW`, a script that still passes `--operator OLD` pins the old key, which may have leaked. Once
  the state has expired, it accepts that key's checkpoints. All commands with the default state are affected.
- **Cause:** A state file holds only the current key, so `load_state` cannot tell a replaced key from a new one.
- **Why it is open:** The fix needs a list of replaced keys, as a consumer's database has, and so a new stored format. It was not attempted.
  Refusing every change of the key would prevent the replacement of a leaked one.
- **Lead, by reading:** `save_state` writes the key only with a higher finalized block, and writes the key that its command loaded. So a
  replacement can be lost if the state does not advance, or if an earlier command ends after it. `light status` shows the stored key.
- **Test:** `known_issue_default_state_ignores_a_replaced_operator_key`.
