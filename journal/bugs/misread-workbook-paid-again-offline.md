# A workbook that 0.2.0 had misread was paid again offline

**Found by.** A model tester of the fixed clients.

**How it showed.** The key file had paid the reference 2027.001 as `2027.0010`. The unchanged file, under the same name with
`--unsigned`, paid again.

**Cause.** A signer without the secret cannot recognize that batch, and stopped only at an equal receipt. Correcting the parser
had changed the row.

**Fix.** It also stops at each reading that 0.2.0 can have made of the row: a padded reference, an amount that is wrong by a
factor of 1,000, and a reference from a column that is now ignored.

**Cost.** A few more cases need `--allow-repeat`.

**Test.** `token_does_not_repeat_a_row_that_version_0_2_read_differently`.

**Wrong guesses and rejected fixes.** Our own check of this upgrade passed, because its workbook had no `--batch` and was refused
as a copy.
