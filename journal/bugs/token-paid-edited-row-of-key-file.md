# A token paid the edit of a row that the key file had paid

**Found by.** The project's own records.

**How it showed.** The key file paid 100 in `--batch payroll`. The amount was corrected to 90, and a token without that journal
paid 90 as well. The key file would have refused it as an edit.

**Cause.** A token cannot test whether a key file's receipt belongs to its batch, and stopped only at an equal row.

**Fix.** It stops if the row differs from such a receipt in at most one of recipient, amount and reference. This replaces the list of
ways in which 0.2.0 misread a reference. A failed receipt that equals a row counts as the batch's first attempt, so a later retry stops the row.

**Cost.** Next month's payroll also differs in one field. A token that lacks the journal of earlier months needs `--allow-repeat` once:
the journal marks those receipts, and they then stop only equal rows. Without that mark, the flag would be needed every month, and it
disables every comparison.

**Test.** `token_stops_at_a_row_that_can_be_the_edit_of_one_that_the_key_file_paid`,
`token_needs_one_confirmation_for_the_months_after_those_of_the_key_file`,
`token_does_not_repeat_its_retry_of_a_row_that_failed_for_the_key_file`, and the model's guard `EditedReceipt`.
