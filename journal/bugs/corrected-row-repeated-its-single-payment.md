# A corrected row repeated its single payment

**Found by.** A model tester and a model reviewer of the payer, independently. Version 0.2.0 has it too.

**How it showed.** A row with a wrong amount failed. The right amount was paid singly, without the reference, and the row was corrected too. The
rerun for the other failed rows paid it again, with exit code 0. Without the correction, a row that matches a later payment was refused.

**Cause.** A row is identified by its action, so a corrected row had no attempt, and counted as appended. Only an equal payment stops such a row.

**Fix.** A row takes the start of each unpaid attempt that the file no longer has, if they share a recipient, amount or reference (`RemovedRows`).
The first version required two of the three, and a model tester repeated a row whose address and amount were both corrected.

**Cost.** A corrected row needs `--allow-repeat` wherever a failed one does. So can a later row that shares a field with the removed one.

**Test.** `corrected_row_repeats_no_payment_since_its_failure`, `correction_of_one_of_two_equal_rows_repeats_no_payment_since_their_failure`.
