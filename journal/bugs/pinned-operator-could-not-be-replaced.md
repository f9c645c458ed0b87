# A leaked operator key could not be replaced in a client

- **Found by:** the project's own records.
- **Symptom:** A state accepted checkpoint files of its first operator for ever.
- **Cause:** An explicit `--operator` that differed from the pinned key was an error.
- **Fix:** It replaces the pinned key.
- **Cost:** Each owner must do that: an expired client can verify no revocation.
- **Test:** `expired_terminal_is_refused_until_the_operator_signs_a_checkpoint`.
