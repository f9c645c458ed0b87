# A rollback of the whole disk repeats payouts

- **Found by:** the project's own records.
- **Symptom:** A consumer acts again after a rollback to a snapshot, and so does a second consumer of the lane.
- **Cause:** Its state and its inputs equal those of a correct consumer.
- **Fix:** None is possible locally. A disk that is rolled back to a moment equals one that lost power at that moment, and after a power loss
  the consumer must process the later payments. Only a record outside the disk tells them apart. A consumer has no key to write one to the
  chain, and trusts no gateway to keep one. So the receiver of the effect must deduplicate by sequence number, as the EVM contract does. Partial
  restores are detected.
- **Result:** A [sink](../sinks.md) does that. Without one, it is a stated assumption.
- **Test:** `rollback_of_the_whole_disk_is_undetectable_without_a_sink`.
