# `#N/A` was a reference, and `--ignore-column memo` had no effect

**Found by.** A model tester of the payer, as a lead from reading the code.

**How it showed.** A formula's error, and a memo that the user had excluded, were published as references.

**Cause.** Cells had no type, and ignored names were matched only against unknown columns.

**Fix.** Errors are refused in used columns, and ignored names apply to all columns.

**Test.** `refuses_a_column_or_title_that_may_change_a_payment`.
