# Each timeout of a sink leaked a server process

- **Found by:** a model tester who wrote none of the product (`open/consumers/sink_timeouts_exhaust_database_connections`).
- **Symptom:** During a table lock, the partner could no longer log in.
- **Cause:** A server process that waits for a lock does not notice a closed socket.
- **Fix:** Each transaction limits `statement_timeout` to 30 s. A cancel request would not arrive in a partition.
- **Cost:** The bridge's own timeout is 35 s.
- **Tests:** `postgres_commit_is_synchronous_and_has_a_timeout_whatever_the_role_sets`.
