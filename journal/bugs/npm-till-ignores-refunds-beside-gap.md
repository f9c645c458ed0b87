# The npm till saw no refund once its lane had a gap

**Found by.** A model tester of the connectors.

**How it showed.** On a lane with one pruned payment, a refunded overpayment was accepted.

**Cause.** The search waited until no gap was open, because a refund can belong to a payment in a gap.

**Fix.** It runs beside gaps, and after stale audits too. While a gap is open, refunds that match no payment are stored.
Searching again when the gap fills would fail if they were pruned by then.

**Cost.** With a permanent gap, the till examines all outgoing receipts, and keeps the refunds of the account's other lanes.

**Test.** `till.test.js`: "finds a refund beside a permanent gap" and "a refund applies to a payment that later fills a gap".
