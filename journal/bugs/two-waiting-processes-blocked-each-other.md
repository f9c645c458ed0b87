# Two waiting processes with one vote key blocked each other

- **Found by:** A model tester: `leads/paused_validator_and_clone_stay_fenced`.
- **Symptom:** A clone ran beside a validator, which was paused for 8 s. Neither signed again until an operator stopped one.
- **Cause:** A seat that saw two processes with one key ended the wait of neither. A suspension is such a wait.
- **Fix:** All nodes prefer the same process: the one that signs or is only suspended, and otherwise the lower random ID. The leases alone give the exclusion,
  so the preference needs no agreement to be safe. A process of 0.3.0 has no ID, and is never preferred. An exported signer takes the highest IDs, because it never signs.
- **Cost:** If both start together, the clone can win, and is then fenced for a term if its file is old. Only the loser reports `tilbury_duplicate_vote_key`.
- **Tests:** `exactly_one_of_two_processes_that_start_together_signs`, which replaces a test that required that neither signs, and
  `paused_process_resumes_beside_a_copy_that_waits`.
- **Elsewhere:** npm, C and the relayer have no such code.
