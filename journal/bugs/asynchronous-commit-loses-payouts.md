# A crash of PostgreSQL lost reported payouts

- **Found by:** a model tester who wrote none of the product (`open/environment/asynchronous_commit_loses_reported_payouts`).
- **Symptom:** The payouts were printed and notified twice.
- **Cause:** The bridge inherited `synchronous_commit = off`.
- **Fix:** Each transaction raises `off` to `on`. Other values are the operator's choice of replication.
- **Cost:** A flush of the log per commit on such a server.
- **Tests:** `postgres_commit_is_synchronous_and_has_a_timeout_whatever_the_role_sets`.
