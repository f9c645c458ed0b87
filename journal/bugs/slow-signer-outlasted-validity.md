# A large file never paid with a token

**Found by.** A model tester of the payer.

**How it showed.** With SoftHSM, all 200,000 transactions expired before the last was signed, on every rerun.

**Cause.** One expiry was chosen before all rows were signed.

**Fix.** Rows are signed, stored and sent in chunks that end after a quarter of the validity. After a chunk in which rows expired,
the next has at most twice as many rows as executed, so a slow link no longer stores all remaining rows in each round.

**Cost.** Signing pauses while a chunk settles.

**What the fix broke at first.** Chunks leave rows without attempts, on which two comparisons relied. A file that stopped after one
row looked like a single payment, so its copy was paid. And each chunk had its own round, so a row that failed early looked like an edit.

**Test.** `file_is_paid_by_a_signer_that_needs_many_validity_periods`.
