# A fenced founder closed its mesh before it had synced

- **Found by:** CI on a loaded machine, in the test of a restored founder in a closed mesh.
- **Symptom:** The founder was fenced, stayed at height 3, and refused the only peer that had the later blocks.
- **Cause:** By reading: by its old state it was a quorum alone, so it counted as caught up, which ended the restricted sessions.
- **Fix:** Those sessions last until the validator signs or its fence nonce is final (`Status::has_joined_chain`). A copy that holds the only seat also waits for a
  peer: by reading, it forked if the peer connected more than 3 s after the start.
- **Cost:** An unlisted node can open a restricted session for that long. A copied single seat without any peer needs `--trust-block`.
- **Test:** `fenced_founder_is_not_on_the_current_chain_although_it_is_caught_up_with_its_own_set` forces that state in consensus. No test forces the order in a real
  process, and the wait for a peer has no test of its own.
