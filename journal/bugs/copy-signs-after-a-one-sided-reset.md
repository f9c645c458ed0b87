# A copy signed beside the original after a one-sided reset

- **Found by:** the project's own records.
- **Symptom:** In a unit test, a session was reset at the seat's end only. A copy with current watermarks then had a quorum while the
  original still counted that session, so both could sign for 3 s. The same held if the seat restarted unnoticed.
- **Cause:** A seat held back only after a session that had fallen silent, and took every other end for a restart of its peer. The copy
  waited only if it saw a signature above its watermarks.
- **Fix:** After any end of a session, a seat vouches for no other process with that key for 3.2 s. During its own first 3 s it confirms
  no wait, but still vouches for the processes that already sign, so that a rolling restart suspends nobody.
- **Cost:** A restarted validator signs no sooner than 3.2 s after its stop, and 3 s after its start. With 750 ms slots, a halted chain waited 3 s anyway, and
  resumes up to 200 ms later. With shorter slots, it now waits 3 s too.
- **Limit:** The margin assumes that the seat's last message to the original takes at most 200 ms longer than its answer to the copy.
  A restarted seat has only the time of its restart as a margin.
- **Test:** `copy_with_current_watermarks_waits_after_a_one_sided_reset` and
  `copy_with_current_watermarks_waits_after_an_unnoticed_restart_of_a_seat`.
- **Rejected:** Holding back only on a halted chain. A standby's copy also sees no signature, just before its handoff.
- **Wrong guesses:** The margin first applied only to sessions, and the copy got a grant instead. A declined request also hid that a
  duplicate had stopped, which doubled the survivor's wait.

[Leases](../leases.md) have since replaced vouching in sessions.
