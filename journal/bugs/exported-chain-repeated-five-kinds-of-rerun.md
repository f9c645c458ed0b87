# Five kinds of rerun paid again on an exported chain

**Found by.** A model tester of the operator's tools.

**How it showed.** With the old journal in place, these paid twice: an interrupted single payment, another machine's batch, a
batch that was built offline, an edited batch, and a deposit with another amount.

**Cause.** [The first fix](old-file-paid-again-on-exported-chain.md) gave the old journal its own, smaller comparison: its
attempts, by name, recipient and amount.

**Fix.** `payer/other_journals.rs` applies adoption, the plan and its test for edits to the old journal, and compares its
stopped batches and foreign receipts. A key file links its journal in the state directory, where other signers find it.

**Cost.** A journal that only 0.2.0 has used has no link, so another signer needs it as `--journal`.

**Test.** `exported_chain_repeats_no_stopped_foreign_or_edited_payment`,
`signer_does_not_repeat_the_pending_row_of_another_on_its_machine`.

**A model tester of the fix found more.** We had repeated the mistake with a larger subset of the rules: a retried row, a
corrected copy and a manual deposit were paid again. The old journal now goes through `Comparison` itself.
