# A stale `.start` file let a restored bridge pay out a gap twice

- **Found by:** a model tester of the bridge.
- **Symptom:** A bridge with a gap was renamed to a path where a new database had been tried with `--first-sequence 3`. It filled the gap, and its restored
  backup paid that out again.
- **Cause:** [The file](listing-database-closed-a-gap.md) was deleted only for a copy or after a newer marker, and a renamed file is neither.
- **Fix:** Each start lowers it to the first payment that the database has not skipped, however the file came there.
- **Cost:** None.
- **Test:** `renamed_till_is_not_taken_for_an_earlier_listing_at_its_path`.
