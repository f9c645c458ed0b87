# Pruning on a slow disk stopped the running bridge

- **Found by:** a model tester of clients.
- **Symptom:** The bridge exited with "database is locked" while one record of 100,001 was pruned at 1 MB/s.
- **Cause:** `VACUUM` rewrites the whole file under one lock, and the deletion was one transaction of any size.
- **Fix:** Each transaction covers 10,000 sequence numbers, with a pause after it. `VACUUM` runs only if the consumer is stopped.
- **Cost:** The file of a running consumer does not shrink; it reuses its free pages.
- **Test:** `pruning_rewrites_the_file_only_of_a_stopped_consumer`.
