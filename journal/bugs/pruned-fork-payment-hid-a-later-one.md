# A pruned or skipped payment of a fork hid one of the continuing chain

- **Found by:** a model tester of [the rewind](holes-in-fork-recovery.md).
- **Symptom:** The recovered consumer never processed the continuing chain's payments with those numbers.
- **Cause:** Only records had a block hash, so a range without records counted as common to both chains.
- **Fix:** Pruning keeps the hash of each block within the trusting period, and a skip that of the block which proved it. The rewind compares them as it
  does records, and parks what the chain has so far, because the IDs are gone.
- **A second bug:** The new test paid such a payment again. The limit for parking was the height of the imported checkpoint, which can precede the
  payments. It is now the chain's present height.
- **Rejected:** Refusing to prune within the trusting period, which breaks a documented command. One hash for each range, which would park all of it.
- **Cost:** A row for each recently pruned block. A skip has one hash, so if that is abandoned, its whole range is parked. Ranges that release 0.4.0 has
  pruned have none.
- **Tests:** `recovered_bridge_parks_the_payments_whose_numbers_it_has_pruned_on_the_fork`, and `..._skipped_on_the_fork`.
