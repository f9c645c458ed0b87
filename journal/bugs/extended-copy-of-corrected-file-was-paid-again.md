# An extended copy of a corrected or one-row file was paid again

**Found by.** A model tester of the clients. Version 0.2.0 has it too.

**How it showed.** A renamed copy had more rows, and a spreadsheet had turned `001` into `1`. It paid the original's rows again, if those had
first failed and been corrected, or if the original was one row with `--batch`.

**Cause.** Most rows of the smaller batch must match. Superseded rows counted towards its size, and a batch of one row counted as a single payment
unless its name was a path.

**Fix.** The size counts only rows that have paid or still can. Any batch with a name from the user can be a file.

**Cost.** A file without `--batch` is also refused if one row matches a single payment that had `--batch`.

**Test.** `extended_copy_of_a_corrected_or_one_row_batch_is_refused`.

**A model tester of the fix found more.** It also refused a file that was extended in place, and advised a new name, which pays its first rows again.
Such a file is now exempt, and never gets that advice: `extended_file_is_no_copy_of_a_named_single_payment`.
