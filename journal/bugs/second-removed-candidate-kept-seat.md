# The second removed candidate of a small set kept its seat

**Found by.** A model tester of the operator's tools.

**How it showed.** With 3 seats, two removals in one term both passed the check, and one never took effect.

**Cause.** The check counted the seats of candidates that were already removed.

**Fix.** It counts the others.

**Cost.** It also asks for `--allow-seated` if a standby would have filled the first seat.

**Test.** `removal_counts_only_the_seats_that_are_not_removed`.
