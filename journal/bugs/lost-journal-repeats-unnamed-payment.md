# An interrupted payment without a name pays again on another machine

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/lost_journal_repeats_interrupted_payment.

**How it shows.** The retry in a new container paid a second time.

**Cause.** Only the journal linked the runs, and the command read no receipts.

**Fix.** It reads the latest 64 receipts, and stops at an equal unkeyed payment of the last day that its journal did not send. [An earlier
attempt](expired-batch-repeats-its-retry.md) was dropped because it stopped named batches; this one is avoided by naming the payment.

**Cost.** One request beside the audit, and up to 64 receipts for an outdated journal. A payment in flight remains a known issue, and so do
receipts that no gateway serves.

**Test.** `unnamed_payment_does_not_repeat_a_recent_one_of_another_journal`.
