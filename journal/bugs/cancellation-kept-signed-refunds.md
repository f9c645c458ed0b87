# A cancellation did not revoke a signed file's refunds

**Symptom.** After `batch cancel`, anyone with the signed file could still execute its refund rows.

**Cause.** A refund has the key of its payment's refund batch, which the cancellation does not use.

**Options.** Cancelling those keys needs the file, and ends all refunds of each payment. `previous` alone misses a file without other rows, and a cancellation after
its last part. An atomic transaction with both keys would make all refunds fail together. Refusing refund rows in signed files would break shared accounts.

**Fix.** A refund transaction follows the file's last part, and names the batch's next key in `unless_key`. Every cancellation uses one of those keys.

**Test.** `ledger_skips_the_refunds_of_a_cancelled_file_that_no_payer_submits`.
