# The first claims and published cancellations had four holes

- **Found by:** a model tester who was asked to break [those](replaced-consumer-restarted.md) [fixes](rollback-forgot-a-cancellation.md). They were in no release.
- **Cost:** One more commit at a consumer's start, and a request a minute to a gateway that stays down.
- **Still open:** A sink stores no identity, because its documented role cannot add a column. Two sinks with the same first payment look equal.

| script | cause | fix | test |
|---|---|---|---|
| `cancellations_before_the_check_hide_a_rollback` | A cancellation assumed that a running terminal had made the check, and three raised the counter past the lost position. | The terminal stores that it has. | `cancellations_before_the_check_of_a_running_till_hide_no_rollback` |
| `claim_missed_by_one_gateway_is_never_resent` | One of two gateways is no majority. | The claim is sent again until each has it. | `claim_reaches_a_gateway_that_was_down_at_the_takeover` |
| `refused_start_claims_the_lane` | The claim preceded the proof of `--first-sequence`. | It follows it. | `refused_start_replaces_no_bridge` |
| `replaced_sink_restarts_beside_new_sink` | All sinks had the same claim. | It names the sink's first payment, and a sink with the payment before that is another one. | `postgres_sink_refuses_to_restart_once_a_new_sink_has_continued_its_lane` |
