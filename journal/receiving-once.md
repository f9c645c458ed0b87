# Receiving once, by construction

## Problem

Release 0.5.0 released goods and paid out for every new payment, so it had to find out whether its database was restored, copied or replaced. Six
mechanisms guessed that: two markers, the file's identity, its start time, a signed position at the gateways, and claims. Each had accidents that it
missed, and one customer could evict another's position. They also put two round trips before a release, and 32 requests per URL into a start.

## Design

No consumer asks whether it was restored. Three rules make the answer irrelevant.

1. **A store records each payment once**, in one transaction with its cursor. A restored store records the missing payments again.
2. **Only the run during which a sale was opened releases it.** Its reference has a 64-bit nonce, and the permission is in memory. Every other valid
   payment is `recorded`. `tilbury-terminal/src/sale.rs` decides that for Rust, npm and C.
3. **A payment belongs to the store that the last assignment before it names.** An assignment is a payment from the account to its own lane, so it is
   ordered with the payments, and needs no new ledger rule. `tilbury-terminal/src/ownership.rs` has that state machine.

The seeded tests and the process tests forced these additions:

| case | rule |
|---|---|
| `tilbury invoice` and the terminal are two processes. | The database names the run, and the terminal holds `till.db.run` only after it has committed that name. A sale counts as the run's only while that lock is held. |
| `sqlite3 .restore` replaces the file of a running terminal with a backup of the same run. | Each commit compares a counter in memory with the stored one. |
| A restored till accepts an old parked payment for a new sale. | An acceptance releases goods only if every payment has a nonce of the present run. |
| After a fork, a capture of both chains settled a later invoice with its name. | A repeated payment settles an invoice again only if it has that invoice's nonce, and is no capture. |
| A gap can hide an assignment. | A bridge passes no gap. After `--skip-gap`, and after a fork, it needs a new assignment. |
| Two copies of one database of 0.5.0 are converted. | They get different IDs, and only the first that is assigned inherits the payments since its cursor. The other stops until the operator says who pays them, because it can be the first one's restored backup. |
| An operator passes `--first-sequence` for a takeover, as in 0.5.0, and the previous store restarts. | A bridge refuses that flag without `--adopt`. |
| A new store is assigned a lane that a bridge of 0.5.0 has used. | `lane assign` needs `--confirm-upgraded`, and [leaves a claim](earlier-consumers.md). |
| A recorded sale is refunded by another command, or before a restore. | `sale deliver` and `sale refund` read its refunds from the chain. |
| A mistyped ID is assigned, so a period belongs to no store. | An ID ends with a checksum, which `lane assign` verifies. |
| A bridge of 0.5.0 runs on a converted sink. | A `CHECK` on `max_sequence`, which only the new release raises, fails its commit. |
| A backup of 0.5.0 is restored after the conversion. | The conversion makes the old markers unreadable for that release, on the same machine. |

A program of 0.5.0 fails loudly: the commands need `tilbury upgrade`, the npm till needs `handlesRecordedSales`, and C firmware does not link.

## Options that lost

| option | why |
|---|---|
| A claim on the lane at each start | It does not reveal a rollback within one generation. It also needs a key and a fee on each terminal, and nothing starts during a stall. |
| That claim, with all earlier payments parked | A restored till releases a sale that was cancelled. |
| A cursor on the ledger, advanced before each effect | It doubles the latency, and the last reserved payment still repeats after a rollback. |
| Invoices bound to a stored generation | A snapshot contains the generation. |
| Concurrent webhook requests | They lose the order of a lane. A batch keeps it. |
| A limit per account on an open gateway's positions | A stranger could then evict an account's position with 1,024 requests instead of 2 million. Only restricted gateways apply it. |

## Numbers

| | 0.5.0 | now |
|---|--:|--:|
| commits, fsyncs and requests before a release, with one gateway | 2, 12, 1; the first sale 3, 17, 32 | 1, 5, 0 |
| the same with three gateways | 2, 12, 5 to 9; the first sale 3, 17, 100 | 1, 5, 0 |
| connections of a start, with one and with three gateways | 33, 97 | 1, 1 |
| lines of `tilbury-consumer`, without its models | 8,114, and about 520 in the client | 7,407, of which 756 are migrations |
| import cycles between its files, or between its top-level modules | | none |
| lines of the C example | 784 | 626 |
| words on backup and restore | about 1,500 | 252 |
| webhook payments/s to a server that answers in 50 ms | 19 | 3,543, 3,574 and 3,576 with `--webhook-batch 256` |

`load/measure_consumer.py` of [the patch](patches/reproductions-receiving-once.patch) counts the system calls of a terminal in the 250 ms before each of four releases,
and until 1 s after `current`. Its webhook runs are of a new terminal that reads 20,000 payments, in the `test` profile on four shared cores, and the server checks the
order. The lines fell by only 14%, or 19% without the migrations of both: settlements, assignments and the explicit upgrade are new.

## What remains

- A resumed snapshot of a terminal's memory releases again. [Two further cases](earlier-consumers.md) have no fix by design: two running copies of a bridge's store, and
  a bridge of 0.5.0 that its operator has declared gone.
- The npm watcher and the C library keep their start check, [for a measured reason](earlier-consumers.md#the-start-check-of-npm-and-c).
- The seeded test of sinks runs the real consumer on a sink in memory, so only the scripted tests cover the SQL of PostgreSQL. It has no wrong clocks and no stranger's assignment, which the model of SQLite stores has.
  400 seeds passed, and each of four disabled rules fails seed 0 or 1. Its first two failures were refusals that its operator did not handle: a `--first-sequence` that a later assignment had outdated, and one that no gateway proved.
- The bridge of `devnet` and `bench` is assigned by a hidden method, without a transaction, so that its sequence numbers equal the load's.
- No process test releases sales under random kills: `each_row_is_paid_and_fulfilled_once_…` imports its invoices, which are now only recorded.

## Reproductions

[The patch](patches/reproductions-receiving-once.patch) adapts them to assignments, nonces, the price of a name and the closed mesh. They need `TILBURY_NEW_ORDER=1`.

| label | result |
|---|---|
| `@consumers` | All 26 pass, with PostgreSQL 17. |
| `@connectors` | 24 of 25 pass. `npm_reports_paid_order_as_failed` is retired, because its trigger is a running payer of 0.4.0. The nodes of `expired_delegate_blocks_checkpoints` had not become ready because no validator listed the gateway. |
| `@positions` | All 6 pass, with new terminals. A gateway stored 9,950 of 10,000 offered positions/s with a slowed fsync, against 5,000 to 7,000 before. An edge still forwards few to a distant gateway, which only delays terminals of 0.5.0. |

The controls of the nine cases that the second reading changed pass too. Two cases check a new rule: after a rollback, a bridge may print its `paid` lines again, and the C example its `payment` lines.
`import_checkpoint_pins_replaced_operator_key` now freezes a terminal, because its fork is in a gap.

## Second reading

A model that had not written the redesign read the whole patch. It also compared the names and the assertion counts of all consumer tests with those of 0.5.0, and read the
bodies of eight deleted ones whose accident had no obvious successor, and the changes of `M/till/`, `acting_once.rs` and `crashes.rs`. It judged the other deleted tests by name.

| finding | correction |
|---|---|
| `one_customer_evicts_positions` and `interrupted_recovery_forgets_rollback` were retired, although only cases with programs up to 0.4.0 may be. | Both keep their accident again, and check the new rule. |
| The restored npm till and C terminal passed even if they had stopped recording. | Both cases require each payment again. |
| `rolled_back_till_that_is_stopped_cancels_no_paid_invoice` had no successor, and **the product had regressed**: a restored till cancelled a sale that it had released, and parked the payment as `invoice_cancelled`, which invites a refund. | The exact payment of a cancelled sale of another run is parked as `invoice_possibly_paid`, in all three languages. `sale_that_is_cancelled_after_a_rollback_…` checks that. The cost is the same reason for a sale that really was cancelled before a restart. |
| `corrected_first_sequence_hides_no_skipped_payment_from_a_list` was deleted, and its code was not. | It is restored. The reason is now `invoice_possibly_paid`, because skipped payments are no longer downloaded. |
| The five `format_1_…` tests had one successor, for a terminal, which needs no flag. | `bridge_of_format_1_needs_a_first_sequence` |
| `copy_does_not_report_an_invoice_as_unpaid_…`: a restored till lets an invoice expire for which its lost copy had accepted a parked payment. | None. An acceptance is not on the chain, so the restored disk equals one on which nobody accepted. The payment stays listed as parked. |

## Replaced and deleted tests

The mechanisms of these tests are deleted. Each row names the tests that now cover their accidents. `C` is `tilbury-consumer/tests/consumer/consumer/`,
`M` is `tilbury-consumer/src/consumer/model/`, and `P` is `tilbury/tests/client_commands/`.

| deleted or replaced | accident | now |
|---|---|---|
| `M/operator.rs`, `M/transitions.rs` (`nothing_is_processed_twice_or_skipped_silently`, `each_sale_ends_once_across_restores_rollbacks_takeovers_and_forks`); `start_follows_the_decision_table` | seeded restores, clones, takeovers and forks | `M/sales.rs` and `M/bridges.rs`, each with `disabling_any_guard_causes_a_violation` |
| `C/published_positions.rs`: the rollback tests, `known_issue_rollback_needs_a_gateway_with_the_position`, `known_issue_rollback_to_the_round_trip_before_a_commit_repeats_the_payment`; `P`: `gateway_reveals_a_rollback_of_the_database_and_both_markers` | a rollback of the whole disk | `only_the_run_that_has_seen_the_opening_releases_a_sale`, `rolled_back_bridge_starts_without_a_flag_and_credits_each_payment_once`, `rollback_of_the_whole_disk_releases_nothing_again_and_the_sale_is_settled_once` |
| the same file: the clone and cancellation tests, `known_issue_clone_cancels_invoices_in_an_outage`; `P`: `restored_directory_of_an_earlier_release_cancels_no_paid_invoice` | a running copy; a lost cancellation | `clone_that_cancels_an_invoice_without_a_gateway_releases_nothing`, `M/sales.rs`. A restored till can now cancel an invoice that its lost copy has released; see above. **Two running copies of a bridge are no longer detected**: `known_issue_copied_store_is_not_detected` |
| the same file: the second-till and stranger tests, `known_issue_stranger_blocks_a_first_start`; `P`: `second_terminal_of_a_lane_is_refused_on_another_machine`, `postgres_sink_restarts_after_the_claim_of_a_stranger` | another consumer of the lane | `second_terminal_of_a_lane_releases_no_sale_of_the_first`, `bridge_of_a_stranger_neither_pays_nor_blocks_the_first_start`, `assignment_of_a_stranger_neither_starts_nor_stops_a_bridge` |
| `C/succession.rs`, with `known_issue_replaced_consumer_that_keeps_running_keeps_acting`, `known_issue_replaced_consumer_restarts_at_open_gateways`, `known_issue_gateway_behind_an_edge_forges_a_claim` and `known_issue_rollback_hides_a_successor` | a replaced bridge runs, restarts or is rolled back | `replaced_bridge_pays_up_to_the_assignment_whether_it_runs_restarts_or_is_rolled_back`, `replaced_bridge_that_keeps_running_stops_at_the_assignment_and_after_its_rollback` |
| `claim_of_its_predecessor_…`, `marker_of_a_new_sink_…`, the `postgres_takeover_…` tests, the three `postgres_sink_…` tests of replaced sinks, `known_issue_postgres_replaced_sink_restarts_at_open_gateways` | a sink replaces a store, or is replaced | `replaced_sink_pays_up_to_the_assignment_whether_it_runs_restarts_or_is_restored`, `postgres_replaced_sink_pays_no_payment_of_its_successor`, `postgres_sink_takes_over_from_a_database_…`, `postgres_sink_can_be_created_after_a_refused_creation_of_the_tables` |
| `empty_sink_needs_a_proven_first_sequence_…`, `postgres_bridge_without_a_marker_starts_an_empty_sink_only_on_request` | lost tables | `empty_sink_starts_only_on_request_and_adopts_only_proven_payments`, `postgres_sink_that_replaces_lost_tables_pays_nothing_without_an_assignment` |
| `C/restores.rs`: the marker, listing and copy tests; `P`: `mistyped_lost_copied_or_restored_database_…`, `restored_directory_pays_nothing_again_…`, `consumer_stops_while_its_state_directory_is_not_writable`, `container_bridge_…_needs_a_state_volume_…` | a mistyped, lost or restored file | `mistyped_or_lost_database_pays_nothing_until_the_lane_is_assigned_to_it`, `restored_database_needs_no_flag_and_has_each_payout_once`, `bridge_needs_no_state_directory`, `container_bridge_…_continues_after_a_restore` |
| `C/restores.rs`: the `format_1_…` and `format_2_…` tests; the conversion tests of `C/published_positions.rs`; `format_3_keeps_…_its_marker`, `second_marker_of_format_3_…`, `database_of_one_short_run_needs_a_flag_…` | a backup of an earlier release is converted | `C/upgrades.rs`, `only_the_first_assigned_conversion_of_a_sink_inherits_its_payments`, `released_bridge_continues_and_its_backup_does_not`, `clients_continue_from_the_files_of_release_…` |
| the start-time tests of `C/restores.rs` and `M/clocks.rs`, with two `known_issue_clock_and_gateways_that_all_lag_…` and `known_issue_proxy_with_a_fast_clock_stops_a_new_consumer`; `P`: `new_terminal_reports_subscribed_only_with_its_proven_position` | a wrong clock makes an old payment look new | `payment_of_an_earlier_sale_with_the_same_name_is_parked_and_cannot_be_accepted`, `first_sequence_needs_a_proof_and_can_be_corrected_until_it_has_one`, `proxy_with_a_fast_clock_stops_no_new_consumer`, the clock step of `M/sales.rs` |
| `C/skipped_payments.rs`; `P`: `restored_terminal_parks_the_payment_…`, `stopped_terminal_accepts_no_payment_again_after_a_rollback` | a skipped or accepted payment has settled an invoice | `listed_invoice_that_a_skipped_payment_can_have_paid_is_neither_recorded_nor_reported_as_unpaid`, `restored_terminal_does_not_release_a_sale_that_partial_payments_have_settled`, `acceptance_releases_nothing_again_after_a_rollback` |
| `known_issue_restore_drops_undelivered_webhooks` | an outage of the endpoint, and a restore | `restored_database_delivers_the_payments_after_its_backup` |
| `recovered_bridge_parks_the_payments_that_were_listed_for_manual_settlement` | a fork | `recovered_bridge_pays_nothing_until_it_is_assigned_again` |
| `terminal_releases_each_invoice_once_across_restarts` | restarts | `only_the_run_that_has_seen_the_opening_releases_a_sale` |
| npm: all of `till-rollback.test.js`, and the last two tests of `till-storage.test.js`, with four known issues | restores, copies, second tills and strangers | the new `till-rollback.test.js` |
| C: the rollback checks of `scripts/check-c-library`, and `known_issue_two_c_terminals_…` | the same | that script's restored state, and its three `sell` processes; `tilbury-c/tests/sales.rs` |

These fault tests keep their faults, timing and seeds, and have other expectations:

| test | change |
|---|---|
| `each_row_is_paid_and_fulfilled_once_…`, `devnet`'s check of P5 | Imported invoices are `recorded`, not `released`. The first test's bridge has its assignment as payment 1. |
| `postgres_sink_of_two_bridges_…`, `answers_of_services_and_consumers_…` | The lane starts with an assignment. |
| `till-faults.test.js` | The acceptance of a payment without a nonce is `recorded`. |
| `payment_that_a_fork_puts_in_a_gap_is_not_paid` | It uses a terminal, because a bridge passes no gap. |
| `M/till/` | It opens sales with nonces. Its restore step is only a restart; `M/sales.rs` has the restores. |
