# The batch name that an error advised paid rows again

**Found by.** A model reviewer of the payer, who followed the advice of each error. The first two cases were then shown on a cluster.

**How it showed.**
- A month's file had the rows of two paid weekly files. The error advised `--batch` with the name of one. That paid the other's row again, with exit code 0.
- A paid file was extended by a row that an interrupted single payment had sent. The error advised that payment's batch name, or `--allow-repeat`
  with a new name. With the first, the file's paid rows were paid again, and a new name does that by definition.
- By reading: several errors offered `--allow-repeat` "to pay it in addition". They name one row, but the option lifts the comparison of all rows.

**Cause.** An explicit name is not compared with payments before its start, and the advice considered only the row that had stopped the run.

**Fix.** A name is advised only if no other payment resembles a row which that batch has never signed. Otherwise, the error names the transaction.
The error for an interrupted run advises that run's own command. Each error says which rows its option pays.

**Cost.** The error for a merged file does not name a batch.

**Test.** `payer/model/advice.rs`, and `extended_file_that_repeats_an_unprinted_payment_keeps_its_name`.

**A model tester of the fix found more.** The name was still advised if the other week's amounts or recipients had been corrected. The comparison
now includes payments with a row's invoice.
