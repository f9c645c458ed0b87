# A replaced consumer restarted beside its successor

- **Found by:** the project's own known issues, and a model tester (`rolled_back_bridge_pays_beside_its_sink`).
- **Symptom:** A machine that was thought lost came back, and both bridges paid each payment. A sink's bridge without a marker created empty tables
  before a restore, and paid without the operator's triggers.
- **Cause:** Only local markers recorded a takeover, or that a sink had existed.
- **Fix:** The gateways keep a claim for each lane and role (`position/succession.rs`). It is an ordinary position with a public secret, so gateways and
  edges needed no change. A sink's claim also shows that a missing cursor is a lost one, which `--new-sink` overrides.
- **Cost:** A successor with a new database has only public inputs, so a stranger can do what it does. That is why earlier attempts rejected this. A
  double payout is worse than a start that asks the operator, so the harm is bounded instead: only at a start, only with a majority of the gateways,
  and no terminal stops. [That was reversed later](stranger-stopped-a-consumer.md). Each start has one more request for each URL, and a takeover 32.
- **Rejected:** A claim that the account's key signs: a consumer has no such key, and shared accounts have none that suffices. A time in the claim
  instead of a generation: it needs the clocks of two machines. Stopping a running consumer: any stranger could halt any bridge at any time
  (`known_issue_replaced_consumer_that_keeps_running_keeps_acting`). Claiming at every start with the flag: a listing would replace its till.
- **Elsewhere:** The npm till and the C example make no claim, and read none.
- **Tests:** the module `succession`, `postgres_bridge_without_a_marker_starts_an_empty_sink_only_on_request`,
  `postgres_sink_and_a_bridge_on_another_machine_refuse_to_restart_once_replaced`.
