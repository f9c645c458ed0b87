# Ordinary errors of PostgreSQL ended every bridge

- **Found by:** a model tester who wrote none of the product (`open/consumers/sink_restore_ends_bridges_before_grants`,
  `open/consumers/recreated_sink_database_ends_bridges`, `open/environment/transaction_timeout_ends_bridges`).
- **Symptom:** Bridges exited at a missing privilege or database during a restore, and at `transaction_timeout`.
- **Cause:** Six classes of errors were transient, whatever had worked before.
- **Fix:** One table of codes. A missing object is transient once the same settings have worked, and fatal at a start.
- **Wrong turns:** The first table lacked 42P10, a missing primary key during a restore, which the old check after each error had covered. Rerunning
  the first case showed it.
- **Cost:** A privilege that is revoked for good is retried with warnings.
- **Tests:** `postgres_bridge_waits_for_a_missing_database_and_for_its_privileges`, `only_errors_that_need_the_operator_end_a_bridge`.
