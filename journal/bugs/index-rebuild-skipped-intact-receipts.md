# An index rebuild skipped intact receipts

**Found by:** a model tester of stress.

**How it showed:** With one flipped bit and a missing index file, 848 of 2,448 final transfers were `unknown`.

**Cause:** The rebuild logged the corrupt record and skipped the rest of its segment, and the new run claimed to cover it.

**Fix:** The rebuild fails with the name of the file, as a full rebuild already did. Deleting that file now gives a missing range.
Recording a part of a segment as missing would have needed a new run format. Two neighbours changed too: a read error at start no
longer deletes index files, and a failed merge is reported at the next block, also in an imported store.

**Cost:** After these two faults the gateway stays down until its operator deletes the file.

**Test:** `index_rebuild_stops_at_a_corrupt_receipt_until_its_segment_is_deleted`.
