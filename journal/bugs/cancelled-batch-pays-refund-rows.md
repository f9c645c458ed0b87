# A file's refund executes after `batch cancel`

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/cancelled_batch_pays_refund_rows.

**How it shows.** A delayed upload paid a refund row after the cancellation had succeeded.

**Cause.** Only offline builds gave refund transactions the file's next key as `unless_key`.

**Fix.** Online runs set it too. The first attempt set only that field, which the ledger rejects without `is_offline`; the transaction now
has the offline form with the online expiry.

**Cost.** One account price per transaction of refund rows.

**Test.** `cancellation_revokes_a_refund_row_in_flight`.
