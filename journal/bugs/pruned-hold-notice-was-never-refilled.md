# A skipped hold notice was never requested again

- **Found by:** `consumer_fault_run.py` with gaps, in which 22 holds lacked events.
- **Symptom:** A gateway with an archive that was added later did not bring the events back.
- **Cause:** The notices had a position and no list of gaps.
- **Fix:** `notice_gaps`, and the search that payments and refunds use.
- **Rejected:** Holding later events until the gap is filled, as for payments. A new terminal of an old account would send none.
- **Cost:** Such events are out of order. A gap that stays open costs a search at most once a minute, after an audit.
- **Elsewhere:** npm and C follow no notices.
- **Test:** `pruned_hold_notice_is_queued_once_a_gateway_serves_it`.
