# A skipped transfer was ignored for 32 blocks

**Found by:** a model tester of the ledger.

**How it showed:** A block skipped a transfer for lack of funds. It expired 15 s after the funds were final.

**Cause:** The gateway rebuilt the same batch, and pools ignored a digest that a recent final block named.

**Fix:** A pool takes such a batch again if its first transaction is unsettled and can pay. The fee check follows as for any
batch.

**Cost:** None.

**Test:** `batch_that_a_final_block_skipped_is_proposed_again_once_it_is_funded`.

**Wrong guesses:** The first fix took back every batch with an unsettled transaction. An existing test showed that late copies
then counted as backlog.
