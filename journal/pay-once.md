# Paying once: one ID per order, and one engine

## Problem

Until 0.5.0 the ledger forgot every key at its deadline. So a payer had to work out whether an order had executed, from a local journal, a deadline that the
caller had to repeat, and the denials of gateways. Four engines did that in four ways, and 17 known issues remained. With the deadlines of 15 days that the manual offered, the key
table admitted only 116 keys/s.

## Decision

Every order has an ID, and the ledger refuses its repetition. A payer stores nothing.

| ID | it can execute | the ledger keeps it | extra cost |
|---|---|---|---|
| a UUIDv7 | for ten minutes from its own time | for that time | none |
| any other text | at any time | for ever | the account price |

`tilbury-orders/src/engine.rs` has the one loop. It reads the receipts of parts 0, 1, 2 and so on, subtracts them, and signs the first part without one. A gateway that hides a part causes a
refused transaction, and never a second payment. Payments, files, refunds, holds, exchanges and signed files differ only in their `PartBuilder`. [The npm package](npm-on-the-engine.md) runs the same loop.

The sources of the payer, without its model, shrank from 10,842 to 6,574 lines, `tilbury-orders` included.

## Costs

An entry takes 27 bytes ([key-table.md](key-table.md)). These figures are calculated.

| | entries | memory |
|---|--:|--:|
| UUIDv7s at 100,000/s, for ten minutes and the bucket's minute | 66 million | 1.8 GB |
| all names, ever | at most 100 million | 2.7 GB |

With four assets, each has a quota of 75 million, 90 million with short keys, and 25 million names. So one asset carries 100,000/s and a surge of 250,000/s for 15 s.

- Names are finite. At one per second, 100 million last three years. A full quota refuses new names and repeats nothing.
- A named payment costs 0.11 USD instead of 0.01 with the default prices. A file pays the price once per 16,384 rows.
- `expired` reads all of the account's receipts of the ten minutes: 750,000 at 1,250/s.
- Payments under two IDs are no longer compared. The old comparison could not see another machine's transaction in flight, so it was never a guarantee.
- A payer no longer notices that its earlier results came from an abandoned fork, because it has none. A rerun pays what the continuing chain lacks.
- A paid name that is retried after its deadline, at gateways that miss its key, is `unknown`. Release 0.5.0 searched the account's receipts, and reported it as paid.
- A file's refund row costs a second fee ([upgrade-double-payments.md](upgrade-double-payments.md)).

## Speed

`benchmarks/payers/service` offers orders for 20 s to services on 4 cores of an idle 32-core machine, with 4 validators on loopback. The chain's p99 is that of 100 payments/s of another account at the same time. Every order was paid.

| load | the service's p99 in three runs | the chain's | CPU time per order |
|---|--:|--:|--:|
| 20,000 payouts/s | 3,019, 2,014, 2,131 ms | 2,807, 1,976, 2,061 ms | 98 to 105 µs |
| 2,000 exchanges/s | 1,572, 1,554, 1,557 ms | 1,526, 1,524, 1,525 ms | 406 to 454 µs, and 185 to 190 at the dealer |

The first run misses the aim of 200 ms by 12. The service's code was not changed for this: the earlier 12,000 to 14,700/s came from cores that it shared. Its profile is flat, with 31% in the kernel and 9% in two functions of the allocator.
Why the chain's own p99 rises by 450 to 1,300 ms under that load is not traced. The load starts as a step.

A file's parts cannot be sent together, because another run's part N would make part N + 1 a repetition. Waiting for each direct-child proof took 11.6 s for 100,000 rows. With commit certificates it takes 6.93, 6.41 and 6.60 s, against 7.65, 7.42
and 7.02 s of 0.5.0, alternately on 4 busy cores. The limit for seven parts is about 6 s: a slot for each, and one more for the last proof.

`benchmarks/payers/interfaces.js` offers all orders at once. These are the median and the range of three p99s in seconds. The chain, the payer and the load shared 4 cores of a busy machine.

| interface | 1 | 100 | 100,000 |
|---|--:|--:|--:|
| command | 1.66 (1.14-1.70) | 1.18 (1.04-1.60) | 6.5 (6.5-7.2) |
| Rust SDK | 1.37 (1.06-1.61) | 1.28 (1.22-1.50) | 2.8 (2.6-3.4) |
| service | 1.20 (1.17-1.48) | 1.60 (1.00-1.71) | 6.7 (5.9-8.5) |
| npm | 1.50 (1.50-1.78) | 1.68 (1.54-1.72) | 28.0 (26.6-28.2) |

An earlier run on a busier machine took 6.7, 3.4, 11.2 and 40.6 s for 100,000. npm is the slowest, because it signs one transaction per order on one thread. A third of its time is signing, and a sixth is the engine with its JSON.

## The options of `transfer`

The aim was 20 of its 40 options. `-h` now lists 20, but the command still accepts all. Moving files and refunds to commands of their own would leave about 30, because most concern the connection, the keys and the signature.
Reaching 20 means deleting features such as `--validity-s`, `--proof` and `--finality`, which would break scripts of 0.5.0 for no gain of theirs. That is not done.

## The changeover

A name that 0.5.0 has used looks new once the ledger has forgotten it, and 0.5.0 can still pay after the switch to version 6. So on a chain that has started earlier, or
from an export, a payer signs no name until the operator has run `account change-over`. That states that the old payers have stopped, and lists the old keys from receipts and
journals in a file. The payer refuses the listed IDs. It proves no UUIDv7 `expired` whose lifetime precedes the changeover, because 0.5.0 can have paid it under any deadline.

The first version of the command had two faults, which a test with release 0.5.0 found:

- It ran on protocol version 5, where the next error told the user to pay names with 0.5.0. The list then lacked those names, and one was paid twice. It now needs version 6. The model had
  changed over on version 5 too, but always stopped its old payer, so it missed this.
- It ignored signed files. The first guess was that `pending_parts` has them, but `--unsigned` records only a batch with unpaid rows, and no expiry. So the command refuses each such batch whose first key has no
  receipt, and `--accept-unsent-batches` is the way out for one that never had a file. Refusing every batch with unpaid rows lost, because journals keep that mark for holds and failed orders too.
  The journal's modification time lost as a bound, because every run and every copy changes it. `outdated_file` and `earlier_order` no longer say that the order cannot be paid.

That check of signed files was later replaced by a revocation on the ledger, and a UUIDv7 got a proof before the changeover: [upgrade-double-payments.md](upgrade-double-payments.md).

The genesis hash of a chain that starts with version 6 has its own suffix, so a payer knows offline that such a chain needs none of this.

## Options that lost

| option | why |
|---|---|
| A UUIDv7 lasts an hour | At 100,000/s that fills an asset's quota in 32 minutes. |
| Only permanent keys | 5,000/s need 4.3 TB a year. |
| Only timed IDs | Payrolls, deposits and refunds have names without a time, and every script would break. |
| Order numbers in a compact set per account | A restored back end reuses a number, and a new order is reported as paid. Sparse numbers do not compress. |
| A provable record per order | It takes 106 bytes instead of 27 ([payment-keys.md](payment-keys.md)). Safety needs no proof of absence, and a cancellation supplies a final answer. |
| Treat a name as new unless a journal or a gateway shows it | It pays again where 0.5.0 stops with `history_gap`. |
| Change over automatically at the first run | Only the operator knows that no payer of 0.5.0 remains. |
| Record the changeover as a receipt | Gateways prune it, and it cannot hold the list of old names. |
| Record the changeover in the ledger, and refuse old payers there | It needs a new provable record. The list of old names would still be a file. |
| Send a permanent cancellation for each old name | It costs the price and the quota of every order in the account's history. |
| Prove the chain's first version with header 1 | Pruned gateways lack it, and offline signers need the answer too. |
| Normalize the case of a UUIDv7 | Release 0.5.0 derives the key from the exact text, and both must get the same key. |

## The model

`tilbury-payer/src/model` runs the real engine and changeover on the real ledger, with 600 seeds in CI. Stateless runs on several machines are interleaved and killed at every request.
Gateways lose answers, lag, hide and prune receipts, and claim falsely that a key is used. Clocks are wrong, files are sorted, edited and cancelled, a payer of 0.5.0 precedes the
changeover, and the chain is exported. No row may be paid twice, and no reported outcome may differ from the ledger's. With the changeover skipped, the model finds both faults.

It first did not compare `not_sent` with the network, and so missed that a smaller second attempt made the other rows of the first look unsent. It does now. Each of nine guards of the engine is
disabled in turn, and the first failing seeds are 1 to 402. The guard of final failures survived at first: the mutation also made the run report its own failure as retryable, which is true then.

`tests/payer/seeded_faults.rs` runs whole payers, with `gateways/` and the row builder, against mock gateways in virtual time. Its chain is a mock that executes each key once, and has only transfers. So the
builders of refunds, holds, exchanges and signed files still have only tests on real clusters.

Two concurrent runs of one ID can both report `is_from_earlier_run: false`, although it pays once.

## Replaced and deleted tests

The old model tested the journal and the comparisons, and went with them. Paths are below `crates/tilbury/tests` unless they start with `payer`.

| removed | what covers the accident now |
|---|---|
| payer `model/mod.rs`, `orders.rs` and `reruns.rs`: crashes, races, cancellations, final failures, expiry, exports and earlier releases | `no_row_is_paid_twice_and_every_report_is_true`; `model/cases.rs`; `service::order_table`; `crashes` |
| payer `disabling_any_guard_causes_a_violation` | A test of the same name, with the guards of the new engine. |
| all tests that a payment under another name, or a renamed file under a new one, is refused | Nothing, because two IDs are two orders: `known_issue_other_name_is_invisible`. A script without an ID is refused: `script_without_an_id_is_refused_and_a_new_order_prints_one_for_its_retry`. One comparison remains: `failed_row_that_was_paid_by_hand_is_retried_only_with_a_confirmation`. |
| payer `model/forks.rs`, `journal_of_an_abandoned_fork_stops_the_run_until_it_is_renamed` | Nothing, because no result is stored. `frozen_payer_reports_no_row_as_paid` covers a payer that is frozen before its run. No test covers a conflict during a run. |
| payer `migrations/tests.rs`, `released_journal_opens_with_every_attempt_and_becomes_one_file` | `journal_of_each_format_names_its_batch_and_no_other`; `operations/released_clients.rs` |
| the tests that a batch of 0.1.0 to 0.4.0 continues | It is refused now: `released_clients.rs`; `upgrade/payers.rs`; `earlier_name_is_not_paid_again_without_its_journal_or_its_receipt` |
| `journal_file_is_complete_by_itself_after_any_signal`, `rerun_after_a_crash_sends_the_same_transactions`, `edited_pending_row_is_paid_only_if_its_old_transaction_never_executed` | `copy_of_the_key_continues_a_file_after_any_signal`; `rerun_after_a_crash_pays_each_row_once_whether_or_not_its_transaction_was_lost`; `reverting_the_edit_of_a_paid_row_is_refused` |
| `proves_that_a_discarded_transfer_never_executed_and_then_signs_it_again`, `audit_of_a_stale_block_proves_that_a_transfer_never_executed` | `timed_id_pays_once_within_its_ten_minutes_and_is_then_proven_to_have_expired`; `lost_transaction_without_a_key_is_proven_to_have_expired_and_is_not_signed_again` |
| the cancellations of a file by its path | A path is no name: `cancellation_revokes_the_refund_rows_of_a_file_that_it_is_hidden_from` |
| `service/missing_receipts.rs`: three tests with keys that lapse; npm's test of a lapsed key | the three tests that replace them there; `an order is paid once under any deadline, although its look-up is denied` |
| `deposit_in_the_journal_of_a_former_issuer_is_refused_after_an_export` | `deposit_of_a_former_issuer_needs_a_confirmation_after_an_export` |
| payer `model/timing.rs`, `options.rs`, and the cases of deposits, refund rows and joined files | Partly: `paying_once/funds.rs`, `keys.rs` and `reruns.rs`, and `payer_links`. `tests/payer/signing.rs` has a slow signer, and `service/fees.rs` a rising fee. |

| removed known issue | passing test |
|---|---|
| `order_with_another_deadline` | `order_with_another_deadline_is_not_paid_again_after_pruning` |
| `resembles_a_default_one` | `final_failure_is_not_retried_by_a_run_without_a_deadline` |
| `never_executed_ignores` | `name_is_not_reported_unpaid_while_another_machine_can_pay_it` |
| `retries_a_failed_quote` | `failed_order_of_an_earlier_release_is_never_retried` |
| `export_of_release_0_4` | `timed_id_that_was_paid_before_an_export_is_not_reported_as_expired`, and the model's exports |
| `unnamed_payment_in_flight` | `script_without_an_id_is_refused_and_a_new_order_prints_one_for_its_retry` |
| `misstate_the_signers` | `only_gateway_that_misstates_the_signers_of_a_dealer_gets_no_payment` |
| `refund_numbers_differ` | `command_and_service_give_a_refund_the_same_number_after_a_failure` |
| `release_without_keys` | `service_refuses_a_batch_of_a_release_without_keys` |
| `blocks_keyed_npm_payments` | `a keyed payment is sent although one gateway has pruned its receipts and a spare one is down` |
| `first_release_pays`, `order_overlaps_a_payment`, `refund_row_of_release_0_4` | None. They need a running payer of an earlier release, which the changeover excludes. |
| `unpaid_batch_repeats_its_replacement` | None. It is a case of `other_name_is_invisible`, which remains. |

Assertions that changed with the rules: a name costs the account price; another deadline is no conflict; a refund's failure is final, and uses its number; no account pays for an
upgrade transaction. The proxy fault `LostReceipts` also drops key proofs, because the payer now asks for them.
