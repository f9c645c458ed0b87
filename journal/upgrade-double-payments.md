# The last double payments of the upgrade, and the reproductions

[pay-once.md](pay-once.md) left four ways to pay twice or to answer wrongly. The reproductions of 0.5.0 showed two more, and a model tester four.

## A UUIDv7 that outlasts its earlier key

Release 0.5.0 gives a UUIDv7 its caller's deadline. If that is two minutes, the ledger forgets the key while the current release can still sign the ID. Only a gateway's denial then decided.

| option | result |
|---|---|
| Refuse every UUIDv7 before the changeover | It is the only complete one. But a new payer could pay nothing on version 5, and every wallet of an old chain would need a command first. |
| Read the journal in every run | It covers neither another machine nor npm. |
| **Read the account's receipts since the ID's start** | Chosen. It is a proof up to the audit, on every version. Concurrent orders share one index, of at most 4 million keys. |
| End each transaction with the minute of its audit | It closes the race with a transaction of 0.5.0 in flight, because buckets end on whole minutes. But no transaction is valid for about 5 s of each minute (calculated), and a clock that is a minute ahead could never pay. Not built. |
| **Version 6 retains each key for 600 s** | Chosen too. It closes that race, and adds no entry for a UUIDv7 that is sent at once. |
| Retain each key for 900 s | It would also cover IDs from the future, but 100,000/s would need 96 million entries, above an asset's 90 million. |

Two cases remain as known issues: that race on version 5, and an ID that 0.5.0 has paid over five minutes before its time. Both need a back end that drops its deadline, which 0.5.0 forbade.

The proof needs the last receipt before the ID's start. So an account that has been idle for longer than its gateways keep receipts is refused until its changeover, unless one has an archive. On version 5, a service paid 3,000 orders/s
with a p99 of 1,669 ms beside the chain's 1,574 ms, in one run on busy cores.

A model tester then paid a request twice. The payer took an expiry within 15 days as a sign that the ledger still had the request's entry, but an invoice of 35 days gets there on day 20. A request without a nonce
now needs all of the account's receipts before the changeover.

## Signed files of 0.5.0

No record lists them, and each lasts up to seven days. One that executed after the changeover had a key that was in no list, and that the ledger forgot later.

| option | result |
|---|---|
| Refuse while a journal shows an unsent batch | The first design. It missed files without a name and those of other machines. Deleted, with `--accept-unsent-batches`. |
| A second changeover after seven days | Nothing makes the operator run it. |
| Version 6 refuses all files of 0.5.0 | Its payers must keep working. |
| Replace the account's signers | It needs new keys. |
| **A permanent key that revokes the account's offline transactions of earlier releases** | Chosen. The changeover uses it, and then lists the keys up to its block. |

The ledger tells the releases apart by the salt, as it does for single-use salts. The keys could not do that, because a file without a name has none in either release. The first draft forgot quotes: one that lasts over
four minutes is an offline transaction with the salt 0, so the changeover would have revoked the current release's too. Those have format 2 now. The rule costs one look-up per party of an offline transaction with an old salt.

The changeover now needs a signature and a fee. If the receipt of its key is pruned, a second changeover takes a gateway's `key_used` for true, but only with `--accept-history-gap` or `--skip-receipts`.

## Answers without a proof

`deadline_passed` meant "unpaid" in 0.5.0, so back ends pay again on it. It is `unknown` now, and so is a hold whose expiry has passed. Cancelling automatically lost: it would give a final answer, but it signs and
charges after the time at which the caller has forbidden that. `quote_expired` stays, because a quote's range is short enough to read: it now needs the account's receipts of that range.

The same tester found two more. A gateway's denial of a quote's payout gave `conflict`; that now needs the dealer's consecutive receipts of the block. A restricted gateway refuses those, so its customer gets
`missing_receipts` for a second quote. And the service applied the order's deadline to its cancellation, which 0.5.0 required there, so the advice to cancel could not be followed.

## Asset files

The file has the operator's checkpoint, the catch-up pages and the governance proof. It is verified at the present time, because retired validators can forge any old block, and so it expires after the trusting period.
The verified list is stored, and confirms the file later. An unproven file adds nothing and is no error, so a terminal still starts with a file of 0.5.0. That deleted the senders' own verification of the file.

## Refund rows

`edited_refund_row_pays_twice` failed. A refund executes under its payment's name, so the file's ID had no receipt of it, and clearing the cell paid it again under the same ID. Only a part of the file's own ID makes the ledger
refuse that. The record is a transfer of 0, which fails. A transfer of one unit to the account itself would enter a lane, where a terminal parks it.

`allow_repeat_confirms_unreported_rows` failed too: the error named one row, and the option confirmed all. `sale refund` numbered its refund by the count of successful ones, although failures use numbers. It now walks the proven parts.

## Reproductions

[The patch](patches/reproductions-paying-once.patch) applies after [that of the consumers](patches/reproductions-receiving-once.patch). A model that did not write it has read it. It found a case that could no longer fail, and the weaker trigger below.
Of the 81 cases of `@payers` and `@queries`, 42 passed with `TILBURY_NEW_ORDER=1` alone, and 9 showed their bug; two of those were the faults above. With the fixes and the patch, all 81 and their controls exit with 0.
One of them does not count, because its original trigger still pays twice.

| cases | adaptation |
|---|---|
| all | A wrapper takes the documented steps of a script: it removes `--journal`, adds `--accept-key-price` to `serve`, and sets `TILBURY_NEW_ORDER`. The runbook's meshes are open. |
| `renamed_file_with_deadline_pays_twice`, `lost_journal_repeats_interrupted_payment` | They run without that variable, and accept the refusal, as they always did. With it, they pay twice, as `--new-order` asks. |
| `outage_hides_row_paid_by_hand` | **Its trigger is weaker:** the operator cancels the batch before paying by hand. Without that step it pays twice, which is `known_issue_other_name_is_invisible`. |
| `placed_hold_reported_as_never_executed`, `failed_exchange_name_pays_again` | The amounts leave the price of the name. |
| `locked_journal_exits_1_after_paying` | The second command is suspended with the lock of the trusted state. |
| `exchange_repeats_order_of_earlier_release`, `cancel_misses_batch_of_previous_release`, `service_reports_paid_order_as_failed` | Release 0.5.0 replaces the running program of 0.3.0 or 0.4.0. |
| six with a terminal or a bridge | Lanes are assigned, references have nonces, and an imported invoice is `recorded`. |

## Replaced tests

| test | replacement | why |
|---|---|---|
| `changeover_is_refused_until_each_signed_file_is_submitted_or_cancelled` | `changeover_revokes_each_signed_file_of_the_release` | Its last case let the file pay after the changeover. |
| the three known issues | `timed_id_is_not_paid_again_after_the_deadline_of_its_earlier_key`, `paid_name_is_unknown_after_its_deadline_at_gateways_without_its_receipt`, `asset_without_a_proof_is_not_adopted` | They are fixed. The last expected an error, and the file is now ignored with a warning. |
| assertions of `deadline_passed`, and one of `invalid_expiry` | `unknown` | `check_expiry` accepts fewer answers than before. |
| `chain-version-6.json` | generated again | The retention changes the key table's buckets. |
