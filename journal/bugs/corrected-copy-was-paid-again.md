# A corrected copy of a paid file was paid again

**Found by.** The project's own records.

**How it showed.** `payroll.csv` paid 100. `corrected.csv`, with the same recipient and reference, paid 90 more. In the other order, a
failed row was corrected in a second file, and the first file's rerun paid it again.

**Cause.** Payments of other batches were compared only by recipient and amount.

**Fix.** `payer/edits.rs` also compares by reference and recipient, and by reference and amount. As for any copy, most rows of the
smaller batch must match, and each pair counts once. So one instalment of an invoice in a longer file is paid, and so is the second half of a
split payroll with equal salaries.

**Cost.** Next month's file with the same references and other amounts needs `--batch`. A file with references and without `--batch` reads
the journal's whole index of actions.

**What no fix can cover.** One row of a longer file that keeps only its recipient is exactly the next payment to that recipient. A new `--batch` name is the
user's statement that the rows are new.

**Test.** `paid_row_that_is_edited_and_renamed_is_refused_until_confirmed`, `corrected_copy_is_refused_and_an_unrelated_file_is_paid`,
`failed_row_is_not_paid_after_its_correction`, and the model's scenario `EditAndSaveAs` with the guard `EditedPayment`.

**Wrong guesses.** We had recorded this as not fixable. That holds only for single rows without a reference.

**A model tester of the fix found more.** Corrected amounts and rewritten references each had their own majority, so a copy with
half of each passed. They are now added: `copy_with_two_kinds_of_correction_is_refused`. And an expired row without the journal
had no first attempt to compare with; both comparisons now share that rule:
`expired_row_is_not_paid_after_its_correction_without_the_journal`.

Rows without an invoice [count only together](corrected-copy-without-invoices-was-paid-again.md).
