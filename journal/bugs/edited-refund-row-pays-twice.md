# An edit of a paid row's `refund` cell pays it again

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/edited_refund_row_pays_twice.

**How it shows.** Filling, clearing or correcting the cell paid the row again under the same name.

**Cause.** Each refund is its own batch, and removed rows were sought within one batch.

**Fix.** The journal records a file's refunds, and a removed row that is paid or in flight stops the due rows of all its batches. Comparing
with every refund in the history would refuse a second equal refund to one customer.

**Cost.** A new journal table. Without the journal, a cleared or corrected cell remains a known issue.

**Test.** `edit_of_a_paid_refund_cell_is_a_conflict`, `edit_of_a_refund_cell_in_flight_is_a_conflict`.
