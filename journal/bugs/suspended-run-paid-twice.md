# A suspended run paid its batch again

**Found by.** A model tester of the payer.

**How it showed.** A run was stopped after its comparison, a second machine paid the batch, and the first resumed 21 minutes later
and paid all 10,000 rows again.

**Cause.** The expiry came from the current clock, however old the comparison was, and the ledger forgets a salt after 15 minutes.

**Fix.** The order is now: choose the expiry, sign, fetch the receipts again if the last request is over 2 s old, compare, commit.
A pause after the first step only makes the transactions expire. The expiry must also be within the salt's lifetime of the audited
block.

**Cost.** One more audit per chunk of a large file.

**Test.** The model's scenario `Overlap` with the guard `RecentHistory`.

**Wrong guesses and rejected fixes.** Reconciling again only after the salt's lifetime leaves a shorter pause open, in which
another machine pays a renamed copy with other salts.
