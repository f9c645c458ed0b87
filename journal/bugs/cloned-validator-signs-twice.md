# Two processes with the same vote key and network key both signed

**Found by** two model testers, of consensus and of the earlier release.

**How it showed.** After a rolling restart, each copy held some of the sessions. Both signed, the validator was slashed, and
`tilbury_duplicate_vote_key` stayed 0. A copy without any peer was ready.

**Cause.** A peer keeps one session per network key, so no peer ever saw both copies. An active signer kept signing with any
number of peers.

**Fix.** A signer is suspended while the connected seats are no quorum, and needs fresh answers of a quorum to resume. Its
watermarks then stop, so the signatures of the other copy fence it. A waiting process that a known peer refuses for its key sets
the metric.

**Cost.** One round trip before a validator signs after a partition.

**Test.** `signer_without_a_connected_quorum_signs_nothing_until_a_quorum_has_answered_again` and
`second_process_with_the_same_network_key_is_reported`.

**Wrong guesses and rejected options.** Repeating the whole wait at start would add 3 s to every heal, and would forbid proposals
in that round. Telling peers that a suspended seat does not sign would make every gateway unready in a stall.
