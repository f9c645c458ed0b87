# Reproductions

An external suite of reproductions has one case for each of 180 reported bugs. A case runs the real programs in its own network namespace. It exits with 0 if the product is
correct, with 1 if the bug shows, and with 2 if its harness fails. The 35 cases in `new/` were open bugs before 0.4.0, and the other 145 are fixed bugs of 0.2.0. A model that
wrote none of the product ran the suite.

## Release 0.5.0

The suite has since gained 216 cases for the bugs of 0.4.0. All 396 ran on a release build of 20d4f82a, with the adaptations in [patches/](patches), most of them twelve at a time on a busy machine.

| cases | result |
|--:|---|
| 388 | passed at the first attempt |
| 3 | had a harness failure, because their chain or load was too slow, and passed in one rerun on an idle machine |
| 1 | follows one lane with an npm till and a terminal, and passed once it was adapted to pass `replacesOtherTill` |
| 4 | show their bugs, which are the known issues `gateway_of_a_longer_fork`, `one_account_fills_the_key_quota`, `sibling_hash` and `first_proposals_after_an_outage` |

c973f3c2 has two further fixes, for a renamed file and for the error of `balance`. On it, the 120 cases of payers and queries passed again, and so did the controls of all 216 new cases. The consumers' fault
run had 50,409 payments, 12 gaps and no violation. The remaining sections are about 0.4.0.

## Result

The binary was a release build of 5cc0b29b. The npm package, the C library and the contract came from c1a6f94d, which has the same sources for them. Cases that need an earlier
release used builds of 904d789, 7d4f95d and e9de842 with the `dev` profile. Six cases ran at a time on 18 cores, which a simulation shared.

| run | cases | exit code 0 | exit code 1 | exit code 2 or timeout |
|---|--:|--:|--:|--:|
| all cases, first attempt | 180 | 180 | 0 | 0 |
| the cases that have `--control`, which omits the trigger, first attempt | 154 | 153 | 1 | 0 |

### The control that failed

The control of `terminal/cross_check_misses_shorter_fork` exited with 1, and the cause is in its harness. It starts two copies of one cluster together, and expects the bridge to
freeze, but does not check that the copies have forked. In the failed run, the five payments to both copies had the consecutive sequence numbers 1 to 5, and each was paid once.

A copy of the case that also prints both gateways' block at their common finalized height then ran nine times:

| variant | runs | the two blocks | result |
|---|--:|---|---|
| with the trigger | 3 | differ | The bridge froze and paid nothing: exit code 0. |
| control | 3 | differ | The bridge froze and paid nothing: exit code 0. |
| control | 2 | are identical | No fork existed, and the bridge paid each payment once: exit code 1. |
| control | 1 | not read | The gateways were not both ready within 60 s, so the bridge was not started: exit code 2. |

The probable cause of the last two rows is that the copies connect to each other, because the case changes their ports only in `config.toml`. That was not verified.

### Cases on earlier releases

These runs check that a case still detects its bug.

| case | release | result |
|---|---|---|
| `stress/silent_source_hangs_snapshot_download`, as adapted below, without reading `holder_count` | 0.2.0 | Exit code 1: a ledger after 31.0 s, against 4.5 s on 5cc0b29b. |
| `new/operations/core_dump_key`, `new/operations/token_uri_attributes` and `new/relayer/relay_referer`, which check only for a refusal or an absence | 0.3.0 | Exit code 1 for each. |

The first adaptation of `stress/silent_source_hangs_snapshot_download` lost its trigger when holders began to keep pruned snapshots across a restart. On 5cc0b29b, it passed after
0.7 s, because the other seats completed the same download. The final adaptation deletes those files, and exits with 2 if that download completes.

## The final code

The product's author repeated the suite on f3af4d03. 177 cases passed and none showed its bug. Three cases of the contract exited with 2, because they started before
`anvil` was installed. They passed in one rerun.

## Adapted cases

A case that uses a command, file or message that 0.4.0 has [changed](../CHANGELOG.md) runs as an adapted copy. A model that did not write the adaptation confirmed that each keeps
its trigger and its check. A case with two reasons is listed twice.

### Configuration and secrets

| reason | adaptation | cases |
|---|---|---|
| `[gateway]` has the key `access`. | The pattern that finds `listen_address` accepts it. | `new/operations/balancer_hides_retained_receipts`, `new/operations/mounted_secret_stops_node`, `new/operations/options_health_check_always_passes`, `new/operations/proxy_idle_timeout_reconnects_terminal`, `new/operations/version_switch_ignores_incoming_set`, `new/payments/read_only_root_stops_frequent_payer`, `new/payments/unwritable_state_directory_is_not_reported`, `new/payments/webhook_repeats_page_after_sigterm`, `new/scale/batch_count_limit`, `new/scale/salt_bucket_stall`, `reports/dead_first_address_blocks_clients` |
| | The same, in a shared harness. | `consensus/clock_step_after_restart_halts_chain`, `consensus/cloned_validator_signs_twice`, `consensus/foreign_endpoint_stops_gateway`, `consensus/joining_node_refuses_all_peers`, `consensus/lost_logs_with_intact_signers_halt_chain`, `consensus/moved_validators_leave_chain_halted`, `consensus/recovered_signers_leave_chain_halted`, `reports/dropped_tcp_flows_stall_node`, `reports/resigned_copy_is_accepted_and_lost`, `reports/slow_link_to_one_peer_delays_all`, `reports/small_path_mtu_delays_transfers`, `reports/thread_limit_aborts_node`, `reports/unknown_time_zone_shifts_period`, `reports/webhook_sends_base_units_of_new_asset` |
| A webhook secret or PIN file that other users can read is refused. | The file gets mode 600. | `new/payments/webhook_repeats_page_after_sigterm`, `payer/token_signing_outlasts_validity`, `reports/dead_first_address_blocks_clients`, `reports/webhook_sends_base_units_of_new_asset`, `terminal/prune_drops_undelivered_webhooks`, `terminal/stale_webhook_position_skips_payments`, `terminal/webhook_sends_two_outcomes`, `terminal/webhook_warning_aborts_terminal` |
| `key generate` writes a plaintext key only on request. | The runner sets `TILBURY_UNENCRYPTED_KEYS=1`. | All; no case's script changes. |

### Nodes and gateways

| reason | adaptation | cases |
|---|---|---|
| A gateway imports missing receipts from its peers. | `receipt_sources` names an unreachable URL, so that the gap remains. | `connectors/npm_watcher_skips_retained_payments_between_gaps`, `new/operations/balancer_hides_retained_receipts`, `payer/receipts_between_gaps_are_skipped`, `terminal/gap_covers_retained_payments`, `terminal/restore_discards_open_gap`, and the control of `storage/import_stops_at_32_stores` |
| A sender without an account gets `not_final`. | The sender retries that code. The scenario also runs with accounts whose balance is 0, whose transfers still wait. | `stress/one_key_fills_unfunded_list` |
| `downloading a snapshot` logs `holder_count` instead of `peer`. | The shared harness reads that field. | `stress/outage_restarts_snapshot_download`, `stress/silent_source_hangs_snapshot_download` |
| A snapshot is downloaded from all holders, and a holder still offers it as `HEIGHT.pruned` after a restart. | The case deletes the other seats' `.pruned` files, and pauses every remaining holder. It exits with 2 if that height's download still completes. The limit remains 15 s. | `stress/silent_source_hangs_snapshot_download` |

### Payers

| reason | adaptation | cases |
|---|---|---|
| A workbook needs `--total`. | The case passes the total that the bug would pay, so the total cannot cause the refusal. | `new/payments/filtered_rows_are_paid`, `payer/displayed_currency_is_dropped`, `payer/workbook_number_sets_decimal_separator`, `payer/workbook_reference_gains_zero` |
| An account's first batch is preceded by a transaction with its first key. | Receipt numbers rise by one. | `payer/receipts_between_gaps_are_skipped` |
| | An earlier batch uses that key while the chain has a quorum. | `payer/staking_batch_executes_twice` |
| | The case submits both transactions, and requires the action's effect. | `operator/foreign_endpoint_stops_gateway` |
| Transaction files have format 2. | The case reads `transactions` instead of `rows`. | `operator/foreign_endpoint_stops_gateway` |
| | The case modifies `line_numbers` and `sent_rows`. It still modifies `is_sent` in a file that 0.3.0 builds. | `payer/inspect_hides_row_marked_as_sent` |
| Batches need protocol version 4. | The case schedules that version after the upgrade. | `operator/upgraded_journal_refuses_own_batch` |
| A file without `--batch` is refused if one row matches another payment. | Each trial has its own reference. | `payer/concurrent_copies_pay_twice` |
| The journal has other tables, and stores a transaction before its signature. | A write lock holds the run between its comparison and its signature. | `payer/suspended_run_pays_twice` |
| One signature covers up to 16,384 rows. | A PKCS#11 proxy delays each signature by 2.2 s, so that signing still outlasts the validity. | `payer/token_signing_outlasts_validity` |
| A failure is final only with `--no-retry`. | The case passes it, and also retries without the journal. Two later runs without the option must pay once. | `new/payments/failed_key_pays_on_retry` |
| The npm payer refuses `salt`, and takes `idempotencyKey` with `deadlineMs`. | The case adds two calls with those, and requires exactly one payment. | `new/payments/npm_ignores_salt` |
| With one journal for both forks, the case has not built its fork since 0.3.0. | Each fork has its own `--journal`. | `terminal/cross_check_misses_shorter_fork` |

### Terminals and bridges

| reason | adaptation | cases |
|---|---|---|
| `webhook-id` is the receipt's ID. | The receiver reads `sequence` from the body. | `new/payments/webhook_repeats_page_after_sigterm`, `terminal/prune_drops_undelivered_webhooks`, `terminal/stale_webhook_position_skips_payments`, `terminal/webhook_warning_aborts_terminal` |
| | The same, and all requests must have one `webhook-id`. | `terminal/webhook_sends_two_outcomes` |
| `STATE.webhook` has moved into the database. | The case no longer prints that file. It also requires exactly one request at the receiver. | `new/payments/webhook_proxy` |
| A bridge stops if its state directory is not writable. | A stop counts as the report if it names the cause and pays nothing, and all 6 payouts follow with a writable directory. | `new/payments/unwritable_state_directory_is_not_reported` |
