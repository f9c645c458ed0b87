# A restored snapshot skips receipts that were never flushed

- **Status:** Open. No fix was attempted, because it was confirmed too late to test one for this release.
- **Found by:** a model tester of the operator's tools, by reading `SnapshotWorker::run_jobs`.
- **Symptom:** A gateway is restored from a copy whose `snapshots/` is newer than its block log and receipts. It catches up past the
  newest snapshot, and loses power before its receipts are on disk. The next start loads that snapshot, and does not repeat the
  blocks below it. In one run of the test, `/v1/status` then listed heights 11 to 21 as missing, with a final payment among them.
- **Cause:** A snapshot implies that the headers, terms and receipts of earlier blocks are durable, because `write_snapshot` calls
  `sync_archives` and `flush_gateway` before it publishes one. A start skips a snapshot whose block is not in the log, but keeps the
  file, which becomes usable as soon as the log has that block. If a snapshot job has the same height, `run_jobs` finds the file,
  skips both calls, and prunes.
- **Possible fix:** Keep such a snapshot unusable until both calls have covered its height. Adding them to `run_jobs` is not
  enough: the log can have the block before that job runs, and no job needs to have that height.
- **Workaround:** Copy a data directory only while its node is stopped. `receipt_sources` imports missing receipts.
- **Test:** `known_issue_restored_snapshot_skips_unflushed_receipts`, which is expected to fail. It models the power loss with a node in
  the test's process, whose gateway stores no event and acknowledges no flush. Without the newer snapshots, no receipt is missing.
  A real power loss, and the loss of unsynced headers and terms, were not tested.
