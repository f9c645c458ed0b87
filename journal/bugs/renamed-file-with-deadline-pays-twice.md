# A moved file with a deadline pays again

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/renamed_file_with_deadline_pays_twice.

**How it shows.** Every row was paid again from `processed/`.

**Cause.** Any deadline disabled the comparison with other batches.

**Fix.** Only a deadline together with `--batch` does. Requiring `--batch` would have stopped correct scripts.

**Cost.** Such a file reads the account's history.

**Test.** `renamed_file_with_a_deadline_is_refused`.
