# SIGTERM waited for the load of a snapshot

- **Found by:** the project's own records.
- **Symptom:** A node that was stopped during its start exited only once it had loaded its snapshot or the genesis state.
- **Cause:** A stop waits for the driver thread's writes, and that thread also loads the state.
- **Fix:** The load writes nothing, so it runs on a thread for which nobody waits.
- **Cost:** None.
- **Rejected:** A reader that fails at the stop. The decoder reports that as a malformed stream, for which a node deletes the snapshot,
  and the hashing after the last read would still run.
- **Test:** `sigterm_ends_the_load_of_a_snapshot_or_of_the_genesis_state_and_removes_no_file`.
