# `invoice` cancelled a paid invoice in a restored directory of 0.2.0

- **Found by:** a model tester of the fixes.
- **Symptom:** The terminal refused that file, and `--cancel` succeeded.
- **Cause:** It found the second marker only through a column that the backup lacks.
- **Fix:** It then looks in the user's state directory.
- **Cost:** None.
- **Test:** `restored_directory_of_an_earlier_release_cancels_no_paid_invoice`.
