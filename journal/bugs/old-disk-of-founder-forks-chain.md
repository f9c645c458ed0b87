# A founder with a rolled-back disk forked the chain without any command

**Found by** a model tester of incident procedures.

**How it showed.** Its disk dated from when it was the only seat. With four peers connected and a slow download, it ended its wait
and finalized other blocks.

**Cause.** Its own seat was a quorum of its old set, so the wait ended in the poll that sent the requests, and the answers were
then dropped as late.

**Fix.** Every peer is asked for the key's statements when it connects, and every answer is checked. A far higher claim of any
peer delays a starting node for 3 s in total, renewed only by blocks that the sync verifies. A verified higher block keeps it
waiting.

**Cost.** A liar can delay a restart of all nodes by one timeout, most of which overlaps the wait at start. A node that is its own
quorum and reaches no peer still cannot tell that its disk is old.

**Test.** `one_higher_claim_delays_a_starting_validator_while_its_sync_makes_progress`,
`lying_seats_and_reconnecting_peers_delay_a_start_by_one_timeout_in_total` and
`peer_that_connects_after_the_wait_still_shows_an_old_signer_file`.

**Wrong guesses and rejected options.** A timeout per peer would let new network keys renew it. Renewal by any progress would let
a liar hold a node for as long as the chain runs, so claims do not count while the final block is at most 8 slots old.
