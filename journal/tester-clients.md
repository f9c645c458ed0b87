# An independent test of paying once, receiving once and recorded histories

A model that wrote none of the product used the release builds as the manual describes, beside release 0.5.0. All runs shared four cores of a busy machine.
[The patch](patches/tester-campaigns.patch) has every script. It applies after the patches of the reproductions.

## Findings

Each script exited with 1, and with 0 when `--control` left its trigger out. T6 is a row of `upgrade_campaign`, which has no control. Each fix was tested again.

| | script | finding | now |
|---|---|---|---|
| T7 | `distant_request_is_paid_twice` | **A double payment at an honest gateway.** 0.5.0 paid a request that expired in 35 days. On day 27 its expiry was near, so it needed no changeover, and was paid again. | fixed |
| T2 | `lane_assign_ignores_dead_gateway` | **A double payout.** `lane assign` needed no confirmation while the listed gateway that knew a bridge of 0.5.0 was down. | Fixed for a listed gateway. **With `--edge`, both still pay**, which the known issue now states. |
| T1 | `sale_refund_returns_half` | After a failed refund, `sale refund` reported `refunded` with half of the price returned, or failed for ever. | fixed |
| T4 | `exchange_conflict_from_a_denial` | One unproven denial turned an executed quote into "another quote has executed this order". | fixed |
| T6 | `upgrade_campaign` | npm reported `conflict` for an equal order that 0.5.0 had paid. | Fixed. After the changeover it answers `earlier_order`, as the manual now says. |
| T3 | `recorded_sale_cannot_be_settled` | `invoice --wait` said `recorded` for a sale that `sale list` lacked and `sale refund` refused. | fixed |
| T5 | `cancellation_after_its_deadline` | A cancellation with the `deadline` that 0.5.0 required got "cancel the order" for ever. | fixed |

Random runs found T4 to T6. The other four came from reading a rule and asking what it assumes, and the random runs lack their triggers.

Two small points remain. After the changeover, a signed file of 0.5.0 is refused with "build it again under the same ID", and that ID then gives `earlier_order`. And by the code, an opening
`invoice --wait` takes its sale off `sale list` even if the merchant's signal is the `released` line, which a restarted terminal never prints. The second was not run.

## Campaigns without a finding

| campaign | what ran | checked |
|---|---|---|
| `upgrade_campaign`, three runs | 22 kinds of order of 0.5.0, retried on version 5, before and after the changeover, and 9 days later, at an honest and a hiding gateway | no second execution; no false status |
| `file_campaign`, two seeds | 17 batches of up to 40,000 rows in 113 runs, with kills, concurrent machines, faulty gateways, cancellations and validator restarts | 269,514 rows paid once; the results files against the ledger |
| `asset_file_campaign` | an intact file, four altered ones, and chains of 9 and 18 days | no false precision |
| `till_campaign`, two seeds | Rust, npm and C under 48 crashes, 112 restores, 44 running clones and 59 clock steps, with 1,896 payments | 1,292 releases, none twice; no false expiry; every payment stored by Rust and npm |
| `store_upgrade_campaign`, two runs | a bridge and a sink of 0.5.0 under load: killed conversions, a restored backup, an assignment through an edge with a dead gateway, four takeovers | 1,658 payments, each paid by one store |
| `terminal_upgrade_campaign`, two runs | open invoices, a waiting command, undelivered webhooks and a restored backup | nothing released again or lost |
| `fork_campaign`, seven runs and a control | eight consumers with gateways of two real forks, the second live, paused, halted or isolated | none acted on a payment; in the control all did |

## Recorded histories

The record has the calls of commands, five services and npm, with names and UUIDv7s, wrong clocks, and gateways that hide keys, lose or delay submissions, or lag. It also has terminals, bridges and
a sink, some rolled back and two of 0.5.0. From run 4 on, one lane gets hundreds of payments per block, and one of its terminals follows a gateway that corrupts messages.
Run N has the seed 9300 + N. The checkers judge 111 to 121 rules per run, and detected all 14 inserted violations.

| run | commit | variant | offered/s: mean, peak | `overloaded` | receipts | calls | server faults | failed rules |
|--:|---|---|--:|--:|--:|--:|--:|---|
| 1 | df6720c8 | 4 seats | 419; 2,166 | 0 | 90,638 | 4,692 | 13 | T4 |
| 2 | df6720c8 | half of the servers on 0.5.0 | 404; 2,442 | 0 | 78,297 | 4,664 | 16 | none |
| 3 | 5f823dfd | 7 seats on one core | 5,306; 12,253 | 2,163 | 968,157 | 3,335 | 11 | T4; 2 slow calls |
| 4 | 3cf294da | a large payee | 1,242; 3,656 | 113 | 206,874 | 3,917 | 15 | none |
| 5 | aa04d77d | blocks of at most 2,500 | 4,360; 12,207 | 381,735 | 389,145 | 3,491 | 12 | T4; 7 slow calls |
| 6 | ce19df55 | mixed with 0.5.0 | 3,619; 8,973 | 5,172 | 660,692 | 4,067 | 15 | none |
| 7 | 12a2c8d7 | 10 seats on one core | 7,814; 18,126 | 588,924 | 763,621 | 2,919 | 15 | none |
| 8 | 12a2c8d7 | tokens, load balancers, votes 200 ms late | 1,652; 5,218 | 0 | 286,897 | 2,989 | 14 | none |
| 9 | 903e29a6 | mixed with 0.5.0, 7 seats on one core | 7,876; 18,340 | 216,360 | 957,672 | 2,818 | 11 | 2 slow calls |
| 10 | 3ca9302a | 7 seats on one core | 4,835; 14,253 | 19,895 | 488,548 | 1,653 | 7 | none |

In all, 4,890,541 receipts, 34,545 calls and 129 server faults. No run had a fork, a conflicting vote, a lag above 3, a lost final payment, or a repeated payment, payout or release.

A slow call took 6 to 12 s, against the checker's 6 s. Those of runs 3 and 5 ended without a payment while one gateway was faulty, and a negative answer waits for every gateway. But in run 5, three of them were for two orders that
had not executed within about 8 s of an overload. Those of run 9 are one order, 5 s after a restart of all nodes. None was traced.

Four rules of the checkers were corrected after they had failed, and nobody else has read these changes:

- `expired` without a receipt is no answer that proves an execution, for a look-up or for an authorization.
- The status of `batch cancel` is that of the cancellation. Its count of paid rows is still compared.
- A gateway's commit certificate counts as its confirmation of a block, as the manual of the commit feed says.
- A hold can be unknown to a command whose gateways all lie.

A trial run with the seed 9300 found T4, T5 and faults of the harness, and is not in the table.

## Second reading

| change | verdict |
|---|---|
| [The consumers' patch](patches/reproductions-receiving-once.patch) | It keeps each accident, with the new rules that its entry names. `one_customer_evicts_positions` now has a terminal without positions, so it no longer tests the limit that protects terminals of 0.5.0. |
| [The payers' patch](patches/reproductions-paying-once.patch) | It did not apply, and `terminal_releases_on_fork_without_cross_check` could no longer fail. Both are corrected. `outage_hides_row_paid_by_hand` has lost its trigger, and no longer counts. Two cases now start from keyed receipts of 0.5.0, which is easier than those of 0.3.0. |
| The replaced tests of [known-losses.md](known-losses.md), and three that its table omitted | As strict. Only one unit test has the lease wait of a chain that is no test network. |
| The restored checks of [end-of-old-programs.md](end-of-old-programs.md), and the patch for connections | As strict or stricter. |
| The eight changed tests of flow control | Seven keep their accident, with the new controller's exact values. `transactions_above_a_lowered_block_limit_…` now avoids the recovery that its three idle slots would start, so it no longer covers a transaction above the recovery's window. |

These were read, and not run. The arguments for `renewal_extends_a_handover` and `slash_retired_signers` hold. Two of [earlier-consumers.md](earlier-consumers.md) are narrower than their known issues, so those are no assumptions:

- **Two running copies.** The inputs are equal only because a bridge publishes nothing. No design prevents the first double payout, but a heartbeat beside the payment's path would detect the copy.
- **A bridge of 0.5.0.** The argument needs a gateway that the successor does not list. At a listed gateway, or behind a listed edge, the inputs differ.

## Not covered

- More than ten seats, separate machines, regions and failure domains, power loss, archives, exported chains and the EVM contract.
- Forks with npm, C or edges, and the recovery after a fork.
- Stored tills of 0.5.0 in npm and C, releases before 0.5.0, and the changeover of an account with pruned receipts.
- Shared accounts, joined transactions and PKCS#11.
- Whether the record really had pending receipts of a replaced block, or compact batches. The load permits both, but the record does not show them.
- The code of the tests that the payers' last changes replaced. Only their tables were read.
- Cases without a label that expect `released` or a bridge's payout. They are not adapted to nonces and assignments, so some may pass without testing anything.

## T2 behind an edge

`lane assign` now asks with `?all_replies=true`, for which an edge fails unless each of its gateways answers. An edge of 0.5.0 refuses that parameter, which counts as no answer. The tester's script passes with `--edge`, and it has not read this fix.
