# An open subscription passed over a gap

**Found by:** a model tester of the core.

**How it showed:** A paused gateway caught up by snapshot. Its subscriber got heartbeats, and no `pruned` for its payments in
between.

**Cause:** A subscription read the store only after a delivery, an overflow or an audit.

**Fix:** The gateway records the highest skipped block, and a subscription replays before its next heartbeat.

**Cost:** One account proof per subscriber after a snapshot.

**Test:** `open_subscription_reports_the_receipts_that_a_snapshot_has_skipped`.
