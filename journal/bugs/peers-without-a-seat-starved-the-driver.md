# Peers without a seat stopped finality with 2-byte messages

**Found by** a model tester of the validators.

**Symptom.** 200 sessions to each of two of four validators sent 1,800 messages per second each, within every limit. One to four blocks became
final in 30 s, instead of 40. The driver thread used a whole core.

**Cause.** Every limit was per peer, and anyone can create 256 peers. All consensus messages shared one queue in order of arrival, so a vote waited
behind up to 16,000 messages of each peer. That queue also had strict priority over gossip, sync and clients.

**Fix.** Making that one message cheaper would have left the others, so the driver's time is now shared by its measured use.

- The events of seeds and known peers come first. They are identified by their network keys, because anyone can present some vote key.
- Six lanes share the rest equally by time, and the peers of a lane take turns. Gateways are unknown peers too, so a strict priority for seats, or
  one lane for all unknown peers, would have let a flood starve the batches. A peer's session start still precedes its other inputs.
- The network thread had the same exposure: 256 peers at 14,000 frames per second. Above a total of 20,000, an unknown peer's frame counts 20 times.

**Cost.** A hash lookup or two and two clock reads per input. During a flood, a gateway has 100 consensus and 500 gossip frames per second. A seat
whose network key is not its registered one shares the unknown peers' lane.

**Tests.** `seat_overtakes_the_backlog_of_an_unknown_peer_although_the_driver_is_descheduled` and the scheduler's tests beside it, and
`only_unknown_peers_have_a_lower_frame_rate_above_their_total`. In the tester's case, 40 blocks are now final, and the longest stall is 0.8 s.
