# An accepted offline transfer was dropped

**Found by:** a model tester of the ledger.

**How it showed:** Of two offline transfers with funds for one, the second never executed, although it was funded 2 s later.

**Cause:** Admission let it wait behind a reservation, and the next finalization dropped whatever admission would refuse. A freeze
took the same path.

**Fix:** Such a transfer gets `overloaded`, which clients retry: the earlier one may still fail. An accepted transaction now waits
for any cause but revoked signers.

**Cost:** None.

**Test:** `offline_transaction_that_would_wait_is_refused` and `accepted_transaction_waits_for_the_end_of_a_freeze`.
