# `invoice` ignored its timeout on a locked database

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** With the terminal paused in a commit, `--wait --timeout-s 5` exited with 1 after 61 s.
- **Cause:** SQLite's busy timeout blocked the only thread.
- **Fix:** Waiting polls without blocking, and reports `unknown` after 10 s. Another thread limits the time to open the database.
- **Cost:** The exit can be 5 s late.
- **Test:** `invoice_in_a_locked_database_is_unknown_and_times_out`.
