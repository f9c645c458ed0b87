# A partitioned bridge kept the cursor locked

- **Found by:** a model tester who wrote none of the product (`open/environment/partitioned_bridge_blocks_sink`).
- **Symptom:** The other bridge paid nothing until the server's keepalive ended the session.
- **Cause:** In the extended protocol, Execute takes the locks, and only a later Sync commits.
- **Fix:** A transaction is one message of the simple protocol. The library escapes its one literal with payers' text.
- **Cost:** A server that logs failed statements logs their payments.
- **Tests:** `postgres_commit_is_synchronous_and_has_a_timeout_whatever_the_role_sets`.
