# `--until-sequence` processed later payments

- **Found by:** a model tester of incident procedures.
- **Symptom:** Step 6 of "Frozen bridge" listed payments 2 to 6 for manual settlement with `--until-sequence 3`, and the bridge
  then paid 4 to 6.
- **Cause:** The limit was tested between commits, and one commit takes up to 4,096 payments.
- **Fix:** The recorder applies only a window of sequence numbers, and ignores audits that count payments after it.
- **Cost:** None.
- **Test:** `last_sequence_ends_a_commit_within_a_block`.
