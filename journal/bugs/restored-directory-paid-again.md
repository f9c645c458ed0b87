# Restoring a bridge's directory paid out again

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** `cp -a backup/. bridge/` repeated two payouts.
- **Cause:** An overwrite keeps the database's creation time, and the backup included the only marker.
- **Fix:** A second marker in the user's state directory, named by the lane and the database's path. A test of the marker's ctime
  was rejected, because `chown` changes it too.
- **Cost:** One more `fdatasync` for each commit with payments. Without a writable state directory, the log warns and only the
  first marker protects.
- **Test:** `restored_directory_pays_nothing_again_and_lists_what_it_skips`;
  `consumer::model::nothing_is_processed_twice_or_skipped_silently`, which fails without `SecondMarker`.
