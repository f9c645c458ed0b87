# The size limit deleted newer receipts before older ones

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At `max_receipt_bytes`, a gateway deleted the imported heights 33 to 40 and kept 1 to 32. A gateway that was full
  before an outage never imported that gap.
- **Cause:** The importer took every executed block as newer than every imported one, which holds only for a new gateway.
- **Fix:** Whichever store has the oldest block deletes. An import starts whenever older blocks can make room, and after each page
  it waits until they have. A segment ends at a gap: a model tester of the node showed that one which spans it outlives the gap's receipts.
- **Cost:** The logs can exceed the limit until the next block, or for 10 s if an imported store is the oldest.
- **Test:** `full_gateway_deletes_its_oldest_receipts_for_a_newer_gap`, `blocks_before_a_gap_are_deleted_without_those_after_it`.
