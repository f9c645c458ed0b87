# The first published positions missed several rollbacks

- **Found by:** a model tester who was asked to break [that fix](../published-positions.md), within minutes. It was in no release.
- **Symptom:** Payments were repeated in each case but the last two, which delayed payments and blocked a takeover.
- **Cost:** Payments wait while no gateway answers the check. A stranger on an open gateway can make the first start after an upgrade need
  `--first-sequence`.
- **Wrong turns:** A secret derived from the file's creation time would survive a second conversion, but a gateway could guess it, and then forge a
  position.
- **Later:** [load balancers](load-balancer-hid-rollback.md), [cancellations](rollback-forgot-a-cancellation.md) and [edges](clones-behind-edges-both-paid.md).

| script | cause | fix | test |
|---|---|---|---|
| `brief_overload_hides_rollback` | The check gave up after three attempts. | Payments wait for an answer. | `payment_waits_until_an_overloaded_gateway_has_answered_the_check` |
| `edge_with_failed_store_hides_rollback` | One failed gateway discarded the other's reply. | The edge has its own fan-out. | `failing_or_paused_gateway_hides_no_position_from_an_edge` |
| `rollback_to_snapshot_before_upgrade_pays_twice` | Each conversion draws a new secret. | A converted database is checked as a new one. | `database_whose_secret_is_from_a_second_conversion_is_refused` |
| `running_clones_both_pay` | Each clone heard its nearest gateway first. | The first payment of a process waits for all replies. | `new_clone_waits_for_the_distant_gateway_of_its_original` |
| `superseded_clone_keeps_releasing` | A publication that lost to a cancellation counted as done. | It is repeated. | `only_one_of_two_running_copies_releases_a_payment` |
| `rolled_back_till_accepts_payment_twice` | An acceptance at a stopped till asked for no position. | It checks and publishes one. | `stopped_terminal_accepts_no_payment_again_after_a_rollback` |
| `rollback_of_moved_till_releases_cancelled_invoice` | A copy ignored other positions until its first publication. | Until its first check. | `till_that_was_rolled_back_past_a_cancellation_parks_its_payment` |
| `sink_and_bridge_share_new_lane` | A sink neither left nor read a position. | It does both. | `postgres_sink_and_a_bridge_on_another_machine_do_not_share_an_unused_lane` |
| `failed_gateway_delays_every_sale` | With gateways of 0.4.0, each round waited 1.5 s for a paused one. | After a round without a reply, a refusal ends the next. | `refusal_ends_a_round_beside_a_silent_gateway` |
| `failed_takeover_blocks_both_bridges` | The sink's marker outlived a refused creation of the tables. | It is deleted then. | `postgres_takeover_can_be_repeated_after_a_refused_creation_of_the_tables` |
