# A file with a deadline pays nothing once a failed row is removed

**Found by.** A model tester who wrote none of the product, during the fixes: removed_failed_row_blocks_file.

**How it shows.** A new row got `conflict`. No release has this.

**Cause.** Every new row counted as a possible edit of the final failure.

**Fix.** Beside paid rows, only a row for the same recipient does.

**Cost.** A failed row whose recipient is corrected is paid, as in 0.4.0.

**Test.** `file_with_a_deadline_pays_a_new_row_after_a_failed_one_is_removed`.
