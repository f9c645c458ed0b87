# A bridge that started during a restore paid without the trigger

- **Found by:** a model tester who wrote none of the product (`open/limits/bridge_start_during_restore_skips_trigger`).
- **Symptom:** 3 of 5 payouts were never posted.
- **Cause:** Even a refused start created the tables, with the foreign key that signals a complete restore.
- **Fix:** The tables are created only with the first cursor, and never by a machine that has the sink's marker.
- **Wrong turns:** Considered: the names of the triggers in the cursor's row. An empty database has no such row, and the documented role cannot add a
  column.
- **Cost:** A new sink for the same lane needs `--new-sink`. A machine without the marker [asks the gateways](replaced-consumer-restarted.md).
- **Tests:** `postgres_bridge_that_starts_before_a_restore_creates_no_tables`.
