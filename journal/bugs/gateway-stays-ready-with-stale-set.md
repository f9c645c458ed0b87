# A gateway with an outdated set stayed ready at its old height

**Found by** a model tester of incident procedures.

**How it showed.** Three of four seats changed while an archive gateway was cut off. Afterwards it was 241 blocks behind, ready,
and called a final transfer `unknown`.

**Cause.** Only a third of its old set, or an attestation of a set that it knew, could end the caught-up state.

**Fix.** Any header that the sync verifies counts. A survey that finds nothing to download now asks for two handoffs, so a node
that cannot catch up still learns that it is behind.

**Cost.** One small request per peer in such a survey.

**Test.** `proof_from_the_sync_ends_the_caught_up_state` and `archive_that_cannot_catch_up_verifies_that_it_is_behind`.

**Wrong guesses and rejected options.** Acting on the claims alone would have let any peer make a gateway unready in a stall.
The new request was the first with a single handoff, and `check_handoffs` then subtracted below zero and panicked: a real handoff
proves an election, where the test chain's proves a root. `recovery_fails_if_no_peer_has_a_snapshot` found that on real processes.
