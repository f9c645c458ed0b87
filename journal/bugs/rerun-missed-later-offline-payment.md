# A rerun paid a row that an offline file had paid since

**Found by.** A model tester of the clients.

**How it showed.** An offline file was built, the same row failed in another batch, the file was submitted, and that batch's
rerun paid again.

**Cause.** Payments were ordered by the lowest sequence number that their receipts could have. For an offline row, that dates
from the build.

**Fix.** An offline payment has its receipt's sequence number, and counts as later than everything while it is pending.

**Test.** `failed_row_is_not_paid_after_an_offline_file_that_was_built_earlier`.
