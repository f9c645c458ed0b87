# An executed file of several unkeyed transactions reports `conflict`

**Found by.** Model testers who wrote none of the product: `repro/open/` transactions/resubmitted_holder_file_reports_conflict.

**How it shows.** The second `submit` of 5,000 freezes advised a new batch.

**Cause.** All rows were attributed to the last transaction.

**Fix.** Each transaction gets its own rows.

**Cost.** None.

**Test.** `unnamed_file_of_several_transactions_can_be_submitted_again`.
