# A token refused batches that the journal beside it could decide

**Found by.** Two model testers, as a test that had become less strict.

**How it showed.** The key file paid `--batch january`. On the same machine, `--unsigned` refused both `january` and an equal `february` as
"may already have executed", and suggested `--allow-repeat`, which would pay `january` twice.

**Cause.** The key file's journal was read only for pending transfers, although it also names the batch of each receipt.

**Fix.** A batch adopts its receipts from the other signers' journals. A receipt of another, reported batch there is no longer suspected of
being its own. The batch's attempts there, expired ones too, date its start for the comparison with retries.

**Cost.** A token that meets foreign receipts reads the IDs of those journals once per comparison.

**Test.** `batch_that_the_key_has_paid_needs_no_offline_signature` needs no `--journal` again; `payer/model/signers.rs`.
