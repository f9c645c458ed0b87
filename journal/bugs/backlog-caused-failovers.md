# A backlog on a slow link caused failovers

- **Found by:** a model tester of 0.1.0.
- **Symptom:** At 1 Mbit/s, a terminal dropped a healthy gateway 7 times during 8,000 payments.
- **Cause:** An audit's answer follows the backlog, and had 5 s.
- **Fix:** Receipts and new sets extend the deadline by their size at 64 kbit/s, to at most one timeout from now. A trickle gains
  almost nothing.
- **Cost:** None.
- **Test:** `audit_waits_behind_a_backlog_but_not_behind_a_trickle`.
