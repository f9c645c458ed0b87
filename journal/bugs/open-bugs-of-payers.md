# Bugs of payers that stay open

Each has an expected failure and a row in the README. A review of the payer found them, and a model tester the second direction of `first_release_pays`.

## No fix exists

In each, the run that must not pay and a run that must pay have the same input, the same empty journal and the same chain. A refusal would stop both.

| test | the valid run that looks the same |
|---|---|
| `unpaid_batch_repeats_its_replacement` | February's payroll after January's, on a new machine. The first name has left no receipt. |
| `order_with_another_deadline`, after pruning | Any new order of an account that has pruned receipts. The ledger cannot keep keys for ever, because its table is bounded. |
| `unnamed_payment_in_flight`, after a day or 64 receipts | A deliberate second payment, which the command promises to make. |
| `refund_numbers_differ` | The service's refund 1 has failed and its refund 2 is paid. A user of the command, which counts paid refunds, asks for a new refund 2 of the same amount. The command refuses both, so it neither pays twice nor reports a false result. |
| `first_release_pays` | 0.1.0 has random salts, so its receipt equals that of a payment without `--batch`, and its transaction one of npm. |
| `never_executed_ignores` | A file that was signed elsewhere leaves no trace. Only using the key excludes it, and that ends the retry which the status invites. |
| `export_of_release_0_4` | The first batch on a new chain. The two genesis documents have the same form. |

## A fix exists, and was not built

| test | design | why not |
|---|---|---|
| `unnamed_payment_in_flight`, in flight | A key that is derived from the payment's content. | Every plain payment would need key quota, and would stop the account's payers of 0.2.0 and 0.3.0. Not attempted. |
| `order_with_another_deadline`, beyond 15 days or with one false denial and no second answer | Wait for every gateway, and the archive, before each new order. | One stopped gateway or archive would stop every payout. The service [waits 0.5 s for a second one](one-false-denial-made-the-service-pay-again.md). |
| `other_name_is_invisible` | For a lag: every run waits for a block from after its start, as a file without `--batch` does. Nothing shows another machine's transaction in flight. | It adds two slots to every payment at a checkout. A model tester repeated a request that was paid by hand less than a second earlier, behind a balancer with one lagging backend. |
| `misstate_the_signers` | A proof of a record of the controls table. | It needs a new proof in the ledger, gateway, edge and npm, and a version from which clients demand it. There was no time. |
| `asset_file_is_not_authenticated` | The file has a governance proof, and the checkpoint and handoffs that lead to it. | The client has no interface that records a catch-up, and files of 0.4.0 would be refused. Not attempted. Commands that send [verify the file](false-asset-file-changed-a-sent-amount.md). |
| `release_without_keys` | At its start, the service reads the receipts of 15 days before the account's first key, and tests their salts. | Each start would wait for that download and for the archive. Nothing bounds it for an account with many plain transfers, and a limit would miss the large payers. It also misses 0.1.0, token keys, look-ups and cancellations. There was no time to build and test it. |
| `order_overlaps_a_payment` | These orders use a separate first key before they read the old receipts, as batches do. | The model found it at the end, and there was no time. An order without a journal must also learn cheaply whether its account has used a key. |
| `repeated_capture_with_a_secret` | A capture's key is derived from its secret, so that its receipt proves the secret. | A full key quota would then block captures. Answering `captured` unchecked would hand out cash twice. Today's `hold_ended` is true, and says that the hold is captured. Not attempted. |

A model tester also noted a variant of `resembles_a_default_one`: the service's `GET` answers 409 for its own failed order with such a deadline. The repeated `PUT` reports the failure.

## Leads that are no bugs

On a full quota of keys, the commands end with `never_executed` or `upgrade_failed`, and not with `refused_by_ledger`. The gateways refuse such a transaction, so it reaches no block and costs
no fee, and each refusal is printed as a warning. `refused_by_ledger` is for a quota that fills in between. `every_tool_pays_each_kind_of_order_once_after_a_refusal` covers it.

The service answers `quote_expired` for a second quote of an executed order whose receipts are pruned. That is true of the quote. By the code, the ledger refuses a further one until
the order's deadline, and after it the answer is `history_gap`. Only another deadline pays again, which is `order_with_another_deadline`. This was not run.

## Missing cells of the table of cases

`order_table.rs` has neither an earlier release nor an export. The payer's model has both for every kind of order, with the code of the commands, and the export only as a fixed case.
