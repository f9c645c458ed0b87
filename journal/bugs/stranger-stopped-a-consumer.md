# A stranger could stop a bridge, and make a till park its payments

- **Found by:** the author of [the claims](replaced-consumer-restarted.md), who listed it as their cost. It was in no release.
- **Symptom:** On open gateways, which are the default, one request per lane stopped a bridge or a sink at its next start, and made a terminal
  park the payments of its open invoices. Any position did the same to each database at its first start after the upgrade.
- **Cause:** A claim has a public secret, and `has_other_consumer` has none. Both refused databases that had run before.
- **Judgement:** A successor with a new database has a stranger's inputs, so on open gateways one of the two bugs must remain. The double payout costs
  more per case, but needs an operator who has called a database lost, and then starts it. The stop needs nothing, reaches every lane at once, can be
  repeated after each recovery, and breaks the rule that an ordinary restart needs no operator. So an unauthenticated claim now only warns.
- **Fix:** A claim refuses a start if something authenticates it:
  - The gateway refuses the same request without the consumer's token. A token in the URL alone proves nothing, because an open gateway ignores it.
  - A takeover on the predecessor's own machine adds a 32-bit tag, from the creation time of the marker directory. That survives a rollback of the
    machine, so `rolled_back_bridge_pays_beside_its_sink` stays fixed on open gateways.

  A converted database signs its first check with a secret from its old file identity, so only a second conversion of the same file refuses it,
  or another consumer at a restricted gateway.
- **Wrong turns:** A model tester found four regressions of the first version. A database that was moved at its upgrade took its own conversion's
  position for another consumer (`database_that_is_moved_at_its_upgrade_does_not_refuse_itself`). And a bridge that had been replaced under 0.4.0 was
  not refused at restricted gateways either (`other_consumer_at_a_restricted_gateway_refuses_a_converted_database`). Only a sink's claim had a
  tag (`new_database_on_the_same_machine_stops_a_rolled_back_bridge_at_open_gateways`). And the conversion's position was sent once per process
  (`gateway_that_has_lost_its_positions_gets_that_of_the_conversion_again`). It is now repeated every eighth round, so a gateway that has lost it
  misses a rollback past the upgrade for up to eight payments.
- **Rejected:** Letting the successor stop when its predecessor returns: by then the predecessor has repeated every payment since the takeover. A
  secret that the operator passes to both: a default installation would have none. A majority within an edge: one gateway that was down at the
  takeover would hide the claim for good.
- **Cost:** A consumer that was replaced from another machine restarts on open gateways, as in 0.4.0
  (`known_issue_replaced_consumer_restarts_at_open_gateways`). Nor are two consumers of 0.4.0 on one lane refused at their upgrade there. A converted database
  has one more row at each gateway. A faulty gateway behind a restricted URL can still forge a claim (`known_issue_gateway_behind_an_edge_forges_a_claim`).
  A stranger can still make the attended first start of a new database or sink ask for `--first-sequence` or `--new-sink`, as a payment of one cent can
  (`known_issue_stranger_blocks_a_first_start`). A replaced sink restarts too (`known_issue_postgres_replaced_sink_restarts_at_open_gateways`).
- **Elsewhere:** The npm till and the C example read no claims.
- **Tests:** `claim_of_a_stranger_at_open_gateways_stops_no_bridge_and_parks_no_payment`, `position_of_a_stranger_refuses_no_converted_database`,
  `postgres_sink_restarts_after_the_claim_of_a_stranger`, `postgres_takeover_stops_a_rolled_back_bridge_at_open_gateways`.
