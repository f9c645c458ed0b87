# A workbook that 0.2.0 had misread was paid again offline

**Found by.** A model tester of the fixed clients.

**How it showed.** The key file had paid the reference 2027.001 as `2027.0010`. The unchanged file, under the same name with
`--unsigned`, paid again.

**Cause.** A signer without the secret cannot recognize that batch, and stopped only at an equal receipt. Correcting the parser
had changed the row.

**Fix.** It also stops if the row has another reference, as after [any edit](token-paid-edited-row-of-key-file.md), and also if its
amount then differs by a factor of 1,000.

**Cost.** A few more cases need `--allow-repeat`.

**Test.** `token_stops_at_a_row_that_can_be_the_edit_of_one_that_the_key_file_paid`.

**Wrong guesses and rejected fixes.** Our own check of this upgrade passed, because its workbook had no `--batch` and was refused
as a copy.
