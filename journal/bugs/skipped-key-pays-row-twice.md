# A run with a deadline skips a key

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/skipped_key_pays_row_twice.

**How it shows.** After a lost attempt and a new deadline, one machine paid under key 1 and another under key 0.

**Cause.** The attempt reserved key 0, and a run with a deadline never read the receipts that would end it.

**Fix.** It reads them. If they are pruned, it stops with `conflict` instead of skipping the key.

**Cost.** None without such an attempt.

**Test.** `run_with_a_deadline_skips_no_key`.
