# Pruned history stops a file with a deadline

**Found by.** A model tester who wrote none of the product, during the fixes: pruned_history_stops_file_with_deadline.

**How it shows.** `history_gap`. No release has this.

**Cause.** Such a file now reads the history to find a renamed copy, and inherited the check for gaps.

**Fix.** Before its deadline, a gap does not stop it.

**Cost.** A renamed copy of a file whose receipts are all missing is paid, as in 0.4.0.

**Test.** `pruned_history_does_not_stop_a_file_with_a_deadline`.
