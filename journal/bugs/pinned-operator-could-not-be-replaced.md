# A leaked operator key could not be replaced in a client

- **Found by:** the project's own records.
- **Symptom:** A state accepted checkpoint files of its first operator for ever.
- **Cause:** An explicit `--operator` that differed from the pinned key was an error.
- **Fix:** It replaces the pinned key.
- **Cost:** Each owner must do that: an expired client can verify no revocation.
- **Limit:** Until then it accepts the leaked key's checkpoints. No fix is possible: its only other trust is in validators that may have withdrawn
  their stake, and a gateway can withhold any revocation. Its input then equals that of a client whose operator is honest, and that must recover.
  `expired_client_accepts_a_false_checkpoint_of_a_leaked_key` shows it.
- **Test:** `expired_terminal_is_refused_until_the_operator_signs_a_checkpoint`.
