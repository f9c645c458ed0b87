# A cancellation at the deadline hides a payment

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/paid_order_reported_as_cancelled and
record/cancel_at_deadline_reports_paid_order_as_unpaid.

**How it shows.** `batch cancel` used the expired key of a paid order, which the service then called `cancelled`; or it failed with "was not
paid".

**Cause.** It compared the deadline with the local clock, once.

**Fix.** It runs with the deadline, and drops it only after a later block has proven every receipt. The service also looks up the order's
own receipt ID if a cancellation follows its deadline.

**Cost.** A late cancellation waits for a present block.

**Test.** `cancellation_whose_deadline_passes_during_its_run_still_cancels`.
