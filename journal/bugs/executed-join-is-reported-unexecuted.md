# An executed joined transaction "has not executed"

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/executed_join_reported_as_not_executed.

**How it shows.** Every `submit` exited with 1 if the batch had an earlier paid row.

**Cause.** The check took that row's block for the joined row's.

**Fix.** It skips the file's sent rows. A rerun without a gateway had skipped the check, and now makes it too.

**Cost.** None.

**Test.** `joined_transaction_is_reported_as_paid_after_an_earlier_row_of_its_batch`.
