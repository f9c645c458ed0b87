# An upgraded journal took its own payments for foreign ones

**Found by.** A model tester of the operator's tools.

**How it showed.** A row added to a file that 0.1.0 had paid was refused, naming a transaction of the same batch.

**Cause.** Whether a receipt was foreign was stored when it arrived, and only pending attempts of the running batch were
consulted.

**Fix.** Attempts have an indexed transaction ID, and a receipt is foreign exactly if no attempt has its ID.

**Cost.** Journal format 3, with one more index.

**Test.** `receipt_of_a_migrated_attempt_is_not_foreign`.
