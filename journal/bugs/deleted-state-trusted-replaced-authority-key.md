# Without its state file, a command trusted the replaced authority key

- **Found by:** A model tester of the default trusted state.
- **Symptom:** After `--operator NEW` and the deletion of `CHAIN_ID.state`, `balance` without the flag imported a checkpoint of the authority's key.
- **Cause:** `load_state` looked for a key's `.replaced` file only if `--operator` named that key.
- **Fix:** It looks for the file of the key that it would use. It does not pin such a key, and fails if it needs a checkpoint.
- **Cost:** After deleting the state, the user passes `--operator` once more.
- **Test:** `expired_state_imports_no_checkpoint_of_another_key_than_the_named_one`.
