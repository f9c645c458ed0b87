# A file and its copy that started together were both paid

**Found by.** A model tester of the payer.

**How it showed.** `payroll.csv` and `payroll (1).csv` ran at once on one journal, and both exited with 0.

**Cause.** The comparison with other batches and the commit of the signed attempts were separate SQLite transactions, with all
signing between them.

**Fix.** The committing transaction reads the journal's revision, and repeats the whole comparison if an attempt or a foreign
receipt was added. The comparison is now synchronous; proofs of refunded payments are fetched outside it.

**Cost.** A second comparison under the write lock, only if another run wrote in between.

**Test.** The model's scenario `Overlap` with the guard `AtomicComparison`.

**Wrong guesses and rejected fixes.** A journal-wide lock from the check to the commit would let one suspended run, or one slow
token, block every other payment.
