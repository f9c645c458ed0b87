# A transfer that never executed permitted the retry of a failed quote

**Found by.** The payer's model, at seed 75 of `no_refusal_or_earlier_release_causes_a_false_outcome`.

**Symptom.** A transfer was refused by the ledger, a quote with the same name then failed, which is final, and the transfer's rerun paid the order.

**Cause.** A journal that has sent any transaction with a key counts every receipt of that key as its own, and may retry its own failures.

**Fix.** Such a failure is a quote's if it has no fee in an asset that has one. Its retry stops with `possible_repeat`.

**Cost.** One request before the retry of a single payment. The service and npm retry no failure.

**Open.** In an asset without fees, or once the receipt is pruned, nothing tells the two apart: the known issue `failure_of_a_quote_is_retried`.
The journal would have to keep the deadline of each key that it has sent, which changes its format. There was no time.

**Test.** That model test, and `refused_transfer_does_not_permit_the_retry_of_a_failed_exchange`.
