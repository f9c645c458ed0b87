# A transfer that never executed permitted the retry of a failed quote

**Found by.** The payer's model, at seed 75 of `no_refusal_or_earlier_release_causes_a_false_outcome`.

**Symptom.** A transfer was refused by the ledger, a quote with the same name then failed, which is final, and the transfer's rerun paid the order.

**Cause.** A journal that has sent any transaction with a key counts every receipt of that key as its own, and may retry its own failures.

**Fix.** The journal's new table `sent_keys` has the deadline of each key that a batch has sent. A failure with another deadline is judged as another machine's. The service and npm retry no failure.

**Failed attempt.** Counting a failure without a fee as a quote's if its asset has a fee. A model tester showed that it refused a journal's own retry after a rise of the fee
(`own_failure_before_a_fee_rise_is_not_retried.py`), and it missed pruned receipts and assets without fees.

**Cost.** One row per transaction in the journal. A key that only 0.4.0 has sent keeps the old rule (`known_issue_journal_of_release_0_4_retries_a_failed_quote`).

**Test.** That model test, and `refused_transfer_does_not_permit_the_retry_of_a_failed_exchange`.
