# A rollback reopened a cancelled invoice

- **Found by:** the project's own known issue (a stopped terminal), and a model tester (`cancellation_in_outage_is_never_published`).
- **Symptom:** After a rollback of the disk, a payment released goods for a cancelled invoice. A rolled-back terminal that was stopped also reported
  `cancelled` for an invoice whose goods it had released.
- **Cause:** Only a running terminal published a cancellation, up to 200 ms later, and once.
- **Fix:** The cancellation publishes a position itself before it returns, and at a stopped terminal first checks the stored one. A terminal sends its
  latest position again to each gateway that has failed, and a payment waits until one has answered.
- **Wrong turn:** The first version marked the change as published, so the running terminal did not repeat a cancellation's failed attempt.
- **Cost:** A round trip for each cancellation, and 1.5 s at a running terminal without a gateway. An offline cancellation still succeeds, because
  refusing it would leave the invoice payable.
- **Elsewhere:** The npm till publishes in its own process. C has no invoices.
- **Tests:** `rollback_past_a_cancellation_at_a_stopped_till_parks_its_payment`, `cancellation_is_published_before_a_running_till_notices_it`,
  `rolled_back_till_that_is_stopped_cancels_no_paid_invoice`, `cancellation_in_an_outage_is_sent_again`.
