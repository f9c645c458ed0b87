# `signer recover` waited without limit for a snapshot

**Found by** a model tester of the fixes to recovery.

**How it showed.** A wiped validator without `allocations_file` on a young chain printed nothing for 60 s.

**Cause.** Having no ledger counted as progress whenever a peer was connected.

**Fix.** Only a load from disk, or received bytes, count. The command otherwise fails and names the snapshot.

**Cost.** None.

**Test.** `recovery_fails_if_no_peer_has_a_snapshot`.
