# A fenced founder closed its mesh before it had synced

- **Found by:** CI on a loaded machine, in the test of a restored founder in a closed mesh.
- **Symptom:** The founder was fenced, stayed at height 3, and refused the only peer that had the later blocks.
- **Cause:** By reading: by its old state it was a quorum alone, so it counted as caught up, which ended the restricted sessions.
- **Fix:** None yet. Those sessions should last while the validator is fenced (`finish_start` in the node's publisher).
- **Test:** `restored_founder_of_a_closed_mesh_catches_up_from_a_peer_that_its_state_does_not_list`, which failed once. No test forces that order.
