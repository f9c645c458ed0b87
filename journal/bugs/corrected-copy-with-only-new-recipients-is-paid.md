# A corrected copy with only new recipients is paid

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), one matching row refuses a file without `--batch`, so the second department needs a name: `renamed_copy_is_refused_after_any_one_correction_and_an_unrelated_file_is_paid`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the fixed payer.

**How it shows.** All rows of a paid file have one amount and one reference. Every recipient is corrected, and the file is saved under another name.
It is paid again. No address is paid twice, but the sender pays each obligation twice.

**Cause.** Rows that share an amount and a reference count as one match, so they are no majority of the file.

**Failed attempt.** We paired such rows one to one, as [for other corrected copies](corrected-copy-without-invoices-was-paid-again.md). That
refused this copy, and also the second of two departments' payrolls with equal wages, so it was undone.

**Why no comparison fixes it.** Those two are the same input: a new path, other recipients, and the amount and reference of a paid file. Nothing on
the chain or in the journal says that two addresses belong to one person. An edit in place keeps the batch's name, and is refused.

**Test.** `known_issue_corrected_copy_with_only_new_recipients_is_paid`.
