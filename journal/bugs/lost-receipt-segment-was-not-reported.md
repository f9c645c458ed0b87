# A gateway that lost a receipt file denied final payments

**Found by:** a model tester of storage.

**How it showed:** After one sealed file was deleted, 280 of 2,248 final transfers were `unknown`, and no range was missing.

**Cause:** The stored ranges came from a field that the writer records in each block, and every absent file counted as pruned.

**Fix:** The log lists the segments that it has, and a hole in their numbers ends a range, which the importer then fills. A file
counts as pruned only if the writer announced its deletion, so one that disappears under a running gateway gives `internal`.

**Cost:** A start reads one segment per hole.

**Test:** `lost_segment_fails_reads_and_is_a_gap_after_a_restart`.
