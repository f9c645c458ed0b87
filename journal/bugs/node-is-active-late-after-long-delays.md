# A node becomes active later than the simulator allows

- **Found by:** The simulator, in two of [20,000 seeds](simulated-operator-missed-a-set-of-the-upgrade.md). Its limit for a short catch-up is 6 s, and P4's is 60 s.
- **Symptom:** In seed 48010910, all nodes restart right after delays of 2.6 s, and one needs 6.2 s. In seed 48018521, which 0.4.0 fails too, a gateway with two false sources needs 10.7 s
  after delays of 2.1 s and a limited upload. Both runs pass without the time limits.
- **Cause:** Not traced. The first is probably the [longer wait at start](../../docs/specification/fencing.md) after an extended lease, and the second a sync request that waited on the slow link.
- **Fix:** None; there was no time for an attempt. The limit is unchanged.
- **Test:** `known_issue_node_is_active_late_after_long_delays`.
