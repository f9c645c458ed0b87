# A running clone can skip past its original's position (open)

- **Found by:** reading the code, after [the same bug in the npm till](npm-till-skipped-a-counter.md). Release 0.4.0 detected no clone at all.
- **Symptom:** A clone cancels invoices while its gateways are unreachable, and its original releases a payment. The clone then releases it too.
- **Cause:** Each cancellation raises the counter without a reply. A gateway keeps the highest counter, so the original's position is replaced unseen.
- **Rejected:** A counter that the sequence number dominates. An announcement would then replace the other copy's cancellations unseen.
- **Not built, for lack of time to test it:** Raising the counter only after a gateway has acknowledged the present one, as npm does. The consumer and
  each `invoice` process would have to share that state, and a payment would wait for it.
- **Test:** `known_issue_clone_cancels_invoices_in_an_outage`.
