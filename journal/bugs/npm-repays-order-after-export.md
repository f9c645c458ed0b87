# The npm payer paid an order again on an exported chain

- **Found by:** A model, by trying [the Rust bug](export-repeats-batch-and-deposit.md) on the package. It was not run on a cluster.
- **Symptom:** The manual says to sign a keyed order anew after `unknown`. On a chain from an export, which has no earlier keys, nothing refused that.
- **Cause:** Only a stored payment [was recognized](npm-audits-foreign-chain.md), by its chain ID.
- **Fix:** As in Rust, a key whose lifetime can have begun before the export is refused as `history_gap`, unless `acceptsHistoryGap` confirms it.
- **Cost:** Orders with a deadline within 15 days of an export need the option. A chain that 0.4.0 has assembled has no mark (`export_of_release_0_4`).
- **Test:** `exported-chain.test.js`, which failed before.
- **Elsewhere:** C and the relayer send no Tilbury transaction.
