# A rollback of the whole disk repeats payouts

- **Found by:** the project's own records.
- **Symptom:** A consumer acts again after a rollback to a snapshot, and so does a second consumer of the lane.
- **Cause:** Its state and its inputs equal those of a correct consumer.
- **Fix:** None is possible locally. The receiver of the effect must deduplicate by sequence number. Partial restores are
  detected.
- **Cost:** It stays open.
- **Test:** `known_issue_rollback_of_the_whole_disk_pays_nothing_again`.
