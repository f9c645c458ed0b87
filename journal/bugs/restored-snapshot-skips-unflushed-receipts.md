# A restored snapshot skips receipts that were never flushed

- **Found by:** a model tester of the operator's tools, by reading `SnapshotWorker::run_jobs`.
- **Symptom:** A gateway is restored from a copy whose `snapshots/` is newer than its block log and receipts. It catches up past the
  newest snapshot, and loses power before its receipts are on disk. The next start loads that snapshot, and does not repeat the
  blocks below it. In one run of the test, `/v1/status` then listed heights 11 to 21 as missing, with a final payment among them.
- **Cause:** A snapshot implies that the headers, terms and receipts of earlier blocks are durable, because `write_snapshot` calls
  `sync_archives` and `flush_gateway` before it publishes one. A start skips a snapshot whose block is not in the log, but keeps the
  file, which becomes usable as soon as the log has that block. If a snapshot job has the same height, `run_jobs` finds the file,
  skips both calls, and prunes.
- **Fix:** The start checks what it used to assume. The gateway reports where its receipts end, and the node loads the newest state at or
  below that height, if one is within the receipt retention. A snapshot job always flushes, and prunes only below its own height. A new receipt
  store has no preference, so deleting `receipts/` causes no long replay. Peers and the block log already restore headers and terms.
- **Rejected:** Renaming a snapshot above the log's end. One start with an unmounted `blocks/` would then hide every snapshot from the
  restored log, and a copy in which only the receipts are older would still skip blocks.
- **Test:** `restored_snapshot_skips_no_unflushed_receipts`. It models the power loss with a node in
  the test's process, whose gateway stores no event and acknowledges no flush. Without the newer snapshots, no receipt is missing.
  A real power loss, and the loss of unsynced headers and terms, were not tested.
