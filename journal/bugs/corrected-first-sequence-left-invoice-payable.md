# A corrected `--first-sequence` let a paid invoice be released again

**Found by.** A model tester of the terminal.

**How it showed.** After a lost database, a till started with `--invoices` and a number that was too high, and then with the right
one. A paid row was `open`, and a second payment released it.

**Cause.** The list was dated before the last payment that the wrong number skipped. The correction lowered that only to the new
start, so the rows counted as newer than every [skipped payment](skipped-payment-left-invoice-payable.md).

**Fix.** A correction dates the listed rows before the last payment that is now skipped. Invoices of new sales keep the new start.

**Cost.** None.

**Test.** `corrected_first_sequence_hides_no_skipped_payment_from_a_list`.

**Wrong guesses.** That the rows have the date of the latest wrong number. Another tester passed two, and the rows kept the lower.
