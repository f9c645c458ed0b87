# `/v1/stream-range` failed until an index of 0.2.0 was rebuilt

**Found by:** a model tester of the upgrade.

**How it showed:** An upgraded gateway with a missing range answered `internal` for a stream of over 131,072 receipts that had few or
none below that range. It did so until the index file was rebuilt, or for ever if a corrupt receipt prevented that.

**Cause:** The search needed the entries by height, which format 1 lacks, and treated their absence as a storage error.

**Fix:** The buckets of format 1 give the same answer, at one search per 64 receipts of the stream. The search now runs in steps of
2,048 buckets, each a job of its own, and uses the entries by height as soon as the rebuild has added them. A request also starts the
rebuild of all files that it needs, not only of the first.

**Cost:** For a stream of millions of receipts, a client can time out before either ends. It then asks another gateway, as before.

**Test:** `run_of_format_1_serves_look_ups_and_is_rebuilt_for_a_search_by_window` and
`run_of_format_1_answers_although_a_corrupt_receipt_prevents_its_rebuild`.
