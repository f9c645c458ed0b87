# Another machine's deposit of the same amount stopped a rerun

**Found by.** A model tester of the operator's tools.

**How it showed.** A deposit's mint had expired, and its rerun needed `--allow-repeat`.

**Cause.** A mint has no reference, so a later foreign one looked like a retry.

**Fix.** The reference of each later transfer of that amount names a batch, and a mint with that batch's salt is no retry.

**Test.** `foreign_mint_is_no_retry_of_a_deposit_if_it_belongs_to_another`.
