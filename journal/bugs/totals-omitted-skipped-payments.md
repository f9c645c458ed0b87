# Totals silently omitted skipped payments

- **Found by:** a model tester of clients.
- **Symptom:** After a restore with `--first-sequence`, the total was 20.00 for a lane that had released 520.00.
- **Cause:** `payments` listed missing and pruned ranges, and no skipped ones.
- **Fix:** It lists each skipped range first, for any period, because their times are unknown.
- **Cost:** Its output has one more kind of `event`.
- **Test:** `restored_directory_pays_nothing_again_and_lists_what_it_skips`.
