# `transaction submit` reported paid rows as not sent

**Found by.** A model tester of the payer.

**How it showed.** A key file paid two rows. The batch was extended and built with `--unsigned`, and another machine submitted it. The result file
had `not_sent` for the two rows, which the manual defines as not paid.

**Cause.** That machine cannot recognize the key file's transactions, and the results ignored that the file marks those rows as sent. If an earlier
transfer of such a row had failed, the row was reported as `failed` for the same reason.

**Fix.** Those rows are `unknown`, and a warning names the journal that proves them. The file's mark is no proof, so the exit code stays 1.

**Cost.** A row can be `unknown` without a transaction ID.

**Test.** `offline_file_reports_the_rows_of_the_key_file_as_unknown_without_its_journal`.
