# Requests for grants slowed a restart of all nodes

- **Found by:** the project's `restart-all` scenario, with 45 seats and 15 standbys.
- **Symptom:** With the first version of [grants](failed-link-suspends-quorum.md), it violated P4 in 3 of 3 runs. Nodes were caught up
  after 9.5 to 18 s instead of 7 s.
- **Cause:** Every validator without a quorum of answers asked all of its peers to relay a request to every missing seat, each slot.
  That is cubic in the number of seats, with a pairing at each relay. It delayed the answers in the sessions, which caused more requests.
- **Fix:** Only seated keys ask, and only seats relay. A wait asks once its sessions and answers have stopped arriving. A request goes
  to the relays that have delivered, and to 3 more only while the grants are no quorum.
- **Cost:** If only one of 44 peers can relay, finding it took up to 15 slots, [which was a bug too](search-for-a-relay-outlasts-the-grants.md).
- **Test:** `restart_of_45_seats_and_15_standbys_uses_no_grants_while_their_sessions_arrive` and
  `failed_link_between_two_regions_costs_few_messages_and_verifications_per_pair_of_seats`.
- **Wrong guesses:** The cost was estimated for a failed link, where most relays have nobody to forward to. In a restart, every relay
  has. The tests on real processes had at most 6 seats.
