# A shared account delayed all other senders

**Found by:** a model tester of the ledger.

**How it showed:** With 6,000 transfers of a 10-of-10 account queued, another sender took 6 s and was refused.

**Cause:** Blocks count signatures, and the mempool counted transactions.

**Fix:** Every limit counts signatures. The test then showed a second cause: a sender's share omitted its unverified transactions,
so one large request took the whole backlog.

**Cost:** One more table look-up per submitted transaction.

**Test:** `shared_account_is_limited_by_its_signatures_and_excludes_no_other_sender`.

**Wrong guesses:** The first test passed on the old code, because its 400 transfers fitted either way.
