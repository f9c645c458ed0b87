# An old file was paid again on an exported chain

**Found by.** The project's own records.

**How it showed.** The new chain keeps the balances and no receipts, and the payer refused the old journal, so users removed the
only record.

**Cause.** A journal of another chain was an error instead of evidence.

**Fix.** The new chain's journal is created beside the old one, which is read for the comparison and never written.

**Cost.** A rehearsal with the same key and file on a test chain makes the real run need `--allow-repeat`.

**Test.** `file_that_another_chain_has_paid_is_refused_until_confirmed`.
