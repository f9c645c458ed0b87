# Two copies both signed while a dead session timed out

- **Found by:** a model tester of the core.
- **Symptom:** Two copies with the same keys each had a session with one of 4 seats, and the signing one also had the third. That
  link failed 2 s before a handoff. Both signed in the new term, and the validator was slashed, in 3 of 3 runs.
- **Cause:** "Two copies have disjoint sessions" was false for 2.2 s. A peer admits another process after 0.8 s of silence, and the
  first counts its dead session for 3 s. The second copy's fence hid that, except at the handoff where it ends.
- **Fix:** Three rules cover the overlap. A seat whose session fell silent vouches for no other process with that key for 3.5 s. A
  process that sees another one's signature ends its wait only with answers from 4.5 s later, which also covers a one-sided reset, a
  restarted seat and seats of 0.2.0. A process that was paused for 3 s asks its quorum again, because the ends of its sessions can
  still be queued.
- **Cost:** After a lost or old signer file, the wait at start lasts 4.5 s longer, within the fence. A pause of 3 s costs a round trip.
- **Test:** `seat_leases_to_a_copy_only_once_the_lease_of_a_silent_session_has_expired`,
  `copy_that_has_seen_another_process_sign_waits_until_its_leases_have_expired` and
  `process_that_was_paused_signs_nothing_on_its_old_sessions`.
- **Rejected:** Holding back after every end of a session would lengthen each ordinary restart to 3 s. Counting a session for only
  0.8 s would suspend signers at every short partition.
- **Wrong guess:** These rules left a copy with current watermarks uncovered. The first rejected option
  [has replaced](copy-signs-after-a-one-sided-reset.md) the first rule.

[Leases](../leases.md) have since replaced vouching in sessions.
