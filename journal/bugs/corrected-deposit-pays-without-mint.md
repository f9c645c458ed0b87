# A corrected deposit pays without its mint

**Found by.** Model testers who wrote none of the product: `repro/open/` transactions/corrected_deposit_pays_without_mint.

**How it shows.** The interrupted deposit to a frozen account failed during the rerun, which then sent only its transfer.

**Cause.** The aborted mint equalled the rerun's mint row, and counted as its one attempt.

**Fix.** A deposit's failure counts for a run only if both legs are its rows.

**Cost.** None.

**Test.** `corrected_deposit_mints_if_the_first_one_fails_during_its_run`.
