# A restored backup of 0.1.0 paid out again

- **Found by:** a model tester of terminals and the bridge, and one of operator tools.
- **Symptom:** A backup from before the upgrade, restored to a new file, was migrated without a question and repeated 1,700 USD of
  payouts.
- **Cause:** The migration marked every file as confirmed and left `file_id` NULL, which no comparison matches.
- **Fix:** A file without an identity is a copy if it was created after its stored header. Every writer
  records that first, `light import-checkpoint` too, because a newer header would hide it.
- **Cost:** An original that ran only for seconds, or whose file system has no creation time, needs `--first-sequence` if
  payments arrived while it was stopped.
- **Test:** `format_1_continues_in_its_own_file_and_not_in_a_copy`.
- **Wrong guess:** The first fix allowed four slots for the finality lag. A model tester made a copy within them, as an upgrade script
  does.
