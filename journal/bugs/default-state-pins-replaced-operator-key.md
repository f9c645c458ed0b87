# `--operator` pinned a replaced key in the default state again

- **Found by:** reading the code, after the same bug was fixed in `terminal` and `bridge`.
- **Symptom:** After `transfer --operator NEW`, a script that still passed `--operator OLD` pinned the old key, which may have leaked. Once
  the state had expired, it accepted that key's checkpoints. All commands with the default state were affected.
- **Cause:** A state file holds only the current key, so `load_state` could not tell a replaced key from a new one.
- **Fix:** A replacement creates the empty file `CHAIN_ID.OLD.replaced` beside the state. A command ignores such a key, with a warning, and fails
  if it needs a checkpoint. The authority's key counts as replaced even if it was never stored.
- **Wrong guess:** The first version took the later key for the right one. A model tester ran an old script after 0.2.0 had pinned the new key, and
  `--operator NEW` then imported a checkpoint of the old one.
- **Limit:** 0.2.0 and `light import-checkpoint` record no replaced key in the default state, so an old script can pin that key once. Commands with
  the new key then warn.
- **Cost:** To return to an earlier key, as after a mistake, the user deletes the file that the warning names.
- **Rejected:** Refusing every change of the key would prevent the replacement of a leaked one.
- **Tests:** `default_state_ignores_a_replaced_operator_key`, `expired_state_imports_no_checkpoint_of_another_key_than_the_named_one`.
