# An expired cancellation read as an unpaid batch

**Found by.** A model tester's record of requests.

**Symptom.** `batch cancel` ended with `never_executed` and exit code 3, which mean that a row is not paid, for a batch that was paid.

**Cause.** It reported the status of its own transaction as that of a row.

**Fix.** That expiry is `unknown`, with exit code 4. The service sends a cancellation again until its deadline.

**Test.** `expired_cancellation_does_not_report_a_paid_batch_as_never_executed`.
