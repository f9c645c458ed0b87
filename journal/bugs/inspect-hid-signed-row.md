# `inspect` hid a signed row that `submit` paid

**Found by.** A model tester of the payer.

**How it showed.** With `is_sent` edited to true, `inspect` showed 1.00 USD and `submit` paid 901.00.

**Cause.** One selected rows by `is_sent`, and the other by their signatures.

**Fix.** A file with such a row is invalid, and the signer skips sent rows.

**Test.** `batch_that_the_key_has_paid_needs_no_offline_signature`.
