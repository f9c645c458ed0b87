# A copy that had been started once paid out again

- **Found by:** a model tester of the clients.
- **Symptom:** A bridge's backup is started once, as a drill. The original then pays a transfer, and stops. The copy paid it again,
  with no flag. So did the original, after a move to the copy and back.
- **Cause:** One audit confirmed a copy for ever, and each database read only its own markers.
- **Fix:** The name of a second marker now starts with its lane and role. At each start, and at each write of `invoice`, a database
  reads the other markers with that prefix. If one is further, it counts as a copy again. The error names the other's position: the
  first version offered the database's own number, with which a tester paid out again.
- **Rejected:** One second marker for the whole lane. A database behind its marker is refused even with a lower `--first-sequence`,
  which would break the runbook's listing of old payments with a new database.
- **Cost:** One directory listing for each start and each write of `invoice`. If an invoice expires during a drill on the same machine,
  the original can no longer accept its parked payments.
- **Limit:** Two machines share no marker. That is the [second consumer](disk-rollback-repeats-payouts.md), whose inputs equal those
  of a correct one.
- **Test:** `database_stops_once_a_copy_at_another_path_has_continued_its_lane`.
