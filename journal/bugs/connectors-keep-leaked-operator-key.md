# The npm package and the C library could not replace a leaked operator key

- **Found by:** a model tester of the clients, for npm; the C library by reading.
- **Symptom:** `LightClient.create({ state, operatorKey })` ignored the new key, and accepted checkpoint files of the old one. The only
  remedy was a new client, which forgets the finalized height and a conflict, and in the C example the gaps.
- **Cause:** The settings of a stored state always won, as they [had in Rust](pinned-operator-could-not-be-replaced.md).
- **Fix:** An explicit `operatorKey` replaces the stored one. C has `tilbury_set_operator_key`, which the example's `import` uses.
- **Open:** An npm program that passes an old key pins it again, which [the commands no longer do](default-state-pins-replaced-operator-key.md). Those keep
  files beside the state. The package has only the state, whose format holds one key, so an old key and a third one are the same input.
  `known_issue_npm_pins_a_replaced_key_again` shows it.
- **Tests:** `verifier.test.js`: "an explicit operatorKey replaces that of a stored state"; `scripts/check-c-library`.
