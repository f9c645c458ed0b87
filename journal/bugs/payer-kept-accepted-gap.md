# The payer never asked again for receipts that it had accepted as pruned

**Found by.** A model tester of the payer.

**How it showed.** With a receipt that a gateway retained between two gaps, `--accept-history-gap` signed a paid row again, and
reported "salt_used, and is not paid". A later rerun would have paid it.

**Cause.** Acceptance marked the range as complete, and `salt_used` counted as an ordinary failure.

**Fix.** Acceptance only stops the refusal: each named batch asks for the range again. A row that failed with `salt_used` is
refused until its payment is found or the user confirms it.

**Cost.** A few requests per gap in each named batch.

**Test.** `receipts_of_an_accepted_gap_are_requested_again`.
