# `--operator` pinned a replaced key in the default state again

- **Found by:** reading the code, after the same bug was fixed in `terminal` and `bridge`.
- **Symptom:** After `transfer --operator NEW`, a script that still passed `--operator OLD` pinned the old key, which may have leaked. Once
  the state had expired, it accepted that key's checkpoints. All commands with the default state were affected.
- **Cause:** A state file holds only the current key, so `load_state` could not tell a replaced key from a new one.
- **Fix:** A replacement creates the empty file `CHAIN_ID.OLD.replaced` beside the state. A command ignores such a key, with a warning.
- **Cost:** To return to an earlier key, as after a mistake, the user deletes the file that the warning names.
- **Rejected:** Refusing every change of the key would prevent the replacement of a leaked one.
- **Test:** `default_state_ignores_a_replaced_operator_key`.
