# The npm payer reported a hold as held after its expiry

- **Found by:** A model, by trying [the Rust bug](unfreed-hold-was-reported-open.md) on the rule that the package calls.
- **Cause:** `verify_holder` took the record's presence for the status. The till and the C library also compared the expiry, and were right.
- **Fix:** It returns no holder under a block after the expiry, so the result is `ended`.
- **Cost:** None.
- **Test:** `holder_proof_shows_no_holder_after_the_expiry`, which failed before. No test shows it through `settlePayment`.
