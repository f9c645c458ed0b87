# An unrecorded replacement let the leaked operator key be pinned again

- **Found by:** a model tester of the default trusted state.
- **Symptom:** A user replaced the key after deleting the state, or with `light import-checkpoint --operator`. One old script then pinned the leaked key,
  and marked the new one as replaced.
- **Cause:** Only the state file named the pinned key, and only `--operator` on an existing state recorded its replacement.
- **Fix:** An empty file `CHAIN_ID.ADDRESS.pinned` names it too. Once the state has another key, that file becomes a `.replaced` one.
- **Cost:** One more file. A key that only 0.2.0 has pinned has none, so the upgrade still requires removing it from scripts.
- **Test:** `key_stays_replaced_after_a_deletion_of_the_state_or_an_import`.
