# The search for a relay outlasted the grants

- **Found by:** a model tester of the node, in the code.
- **Symptom:** During a link failure between two regions, the loss of the relay in use suspended their seats although another seat
  could relay. Two tests had been loosened from 1.1 s to 8.5 and 1.5 s.
- **Cause:** The [fix for a storm of requests](requests-for-grants-slow-a-restart-of-all-nodes.md) tried 3 relays per slot. That takes up
  to 15 slots, and a grant lasts 4.
- **Fix:** The first request goes to every seat, and so does the one after two failures, which is the last before the grants expire.
  A newly connected seat is asked once sessions have stopped arriving. The storm came from asking all seats in every slot, which remains impossible:
  only a quorum of grants allows another such request. Both tests have their limit of 1.1 s again.
- **Cost:** One request to each peer at each loss of the quorum. A lying relay can cause one every third slot during a link failure.
- **Limit:** A connected seat that becomes able to relay only after that request is still found by the slow search.
  So is every relay while a seat reconnects in each slot.
- **Test:** `failure_of_the_only_used_relay_suspends_nobody_while_one_other_seat_relays`, and
  `seats_without_a_quorum_ask_each_peer_once_and_then_three_per_request` for the bound.
- **Wrong guess:** One request per pair of seats seemed cheap. A model tester then saw longer stalls after a pause of 42 seats on 6
  cores. Their sessions all return at once, and each relay forwarded to most seats, which is the suspected cause. The request to all
  seats now waits for the sessions (`seats_ask_three_relays_per_request_while_their_sessions_return`).
  With 30 seats on 4 cores, five pauses then stalled the chain for 1.2 to 2.2 s instead of 1.4 to 3.8 s (one cluster each).
