# One failed link between two of three regions halted the chain (partly open)

**Found by** a model tester of the fixes to recovery.

**How it showed.** With 6 seats in three regions and one link down, no block became final in 30 s, against 39 before the rule that
a signer needs a connected quorum. The suspended validators said `ready`.

**Cause.** The rule against cloned validators counted only direct sessions, although the third region completes the quorums and
passes them on.

**Fix.** A signer stays active while it has sessions with more than half of the other seats' stake, and each round ends within 12
s. A suspended validator is not ready.

**Cost.** A signer with fewer sessions still stops, as with 4 seats, one down and one link cut: the seats that it cannot reach
could be a quorum with a copy of it. After a stall of 12 s, the chain needs direct sessions again.

**Test.** `validator_with_a_majority_of_sessions_signs_only_while_certificates_arrive` and
`known_issue_signer_stops_although_one_peer_relays_the_quorum`.

**Wrong guesses and rejected options.** A bare majority, without the proof that a quorum is connected, was proposed and rejected.
