# `export-evidence` had an honest validator slashed

- **Found by:** a model tester of incident procedures.
- **Symptom:** After a fork, a validator that had seen one chain was listed as "signed both", and lost a tenth of its stake.
- **Cause:** Each checkpoint of a conflict was submitted as false, which accuses all of its signers.
- **Fix:** The evidence names only keys that signed both statements. Checkpoints need `--slash-checkpoint-signers`. One refused
  item no longer stops the others.
- **Cost:** A block can still hold such a certificate, because that rule deters retired keys.
  [Nodes refuse most of them](fork-checkpoint-slashes-honest-signers.md).
- **Test:** `conflicting_checkpoints_freeze_only_within_the_signers_trusting_period`.
