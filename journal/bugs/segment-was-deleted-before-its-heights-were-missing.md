# A receipt segment was deleted before its heights counted as missing

**Found by:** a model tester of the core, in 2 of about 11,000 answers of a gateway at `max_receipt_bytes`.

**How it showed:** `/v1/stream-range` omitted the oldest receipts, while `/v1/status` before and after did not list their heights as
missing. The run was not repeated, so the cause is inferred from the code.

**Cause:** Pruning hid and deleted the file, synced its directory, and only then published the new ranges.

**Fix:** It publishes the ranges first.

**Cost:** None.

**Test:** `heights_count_as_missing_before_their_segment_is_deleted`.
