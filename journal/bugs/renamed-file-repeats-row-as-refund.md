# A renamed file pays a row again as a refund

**Found by.** A model tester who wrote none of the product, during the fixes: renamed_file_repays_edited_refund_row.

**How it shows.** A paid file was saved under a new name with its `refund` cell filled in, and paid again.

**Cause.** A refund row is a batch of its own, which was not compared as a copy.

**Fix.** It is, in a file without `--batch`.

**Cost.** A refund with the recipient and amount of an earlier payment needs `--batch` or a confirmation.

**Test.** `renamed_file_does_not_repeat_a_row_as_a_refund`.
