# An independent test of payments between banks, and of the chain under faults

A model that wrote none of the product used the release builds as the manual describes. All runs shared four cores of a machine with a load average of 50 to 250, so no latency here is a measurement.
[The patch](patches/tester-banks.patch) has the scripts. They use the network of `examples/banks`, with their own hook, clients and checks.

## Findings

| | script | finding | now |
|---|---|---|---|
| B1 | `bank_restores`, `bank_campaign` | **A debtor was never credited.** After a restore, the sender repeated an exchange as documented, and got `paid`. Its return was `unmatched` for ever if the dealer's price had risen, the dealer was down, or ten minutes had passed. Under load, that was 32 of 218 returns. | Fixed: 288 of 288 with the same seed, and after a real wait of 11 minutes. |
| B2 | `bank_restores` | **The manual led to a double payment.** A payment was `cancelled` while the receiver's hook was down. The manual said to repeat every request after a restore, and that paid it. | **Open.** The manual and `lost_bank_payment` now forbid that repetition, but the service still pays it. |
| B3 | `bank_restores` | **A reason reached the chain.** `PUT /v1/receipts/ID/return` returned a bank's credit with `RETURN/MD07` ("deceased") in clear, and its sender saw no UETR. So did the bank's own route after the receiver's restore. | fixed |
| K1 | `bank_messages` | From 10:00 UTC on, a pacs.008 with tomorrow's settlement date was paid at once. | fixed |
| K2, K3 | `bank_messages` | A creditor's agent with a branch, and a further text of over 140 characters, were refused. | fixed |
| K4 | `bank_limits` | `set-signers` with a limited key repeated a permanent refusal for a minute. | Fixed by its author; not run again. |
| R1 | `chain_run` | `bench --node-executable` could not start release 0.5.0, which refused `huge_page_bytes = 0`. | fixed |
| C1 | `chain_run` | The checker found 38 unproven heights. While an event waited for a slow comparison, the fleet recorded the height of a later, verified message beside it. No client was fooled. | Fixed. The same run passes, but it had shorter delays, so the new unit test is the better evidence. |

B1 to B3 came from reading the code beside the manual's table of restores. The authors' fault test has no restore.

Smaller points that remain:

- A cancellation now waits 3 s for the receiver. After a restore, a receiver that is only slow therefore makes `cancelled` wrong. The known issue says so.
- A payment that was cancelled with `AM02`, and is repeated after a restore and its ten minutes, loses that reason. Its status stays.
- A name in decomposed Unicode is other content, so that repetition gets `conflict`, and pays nothing.
- The reproduction `payment_after_subscribed_stops_new_terminal` cannot start with both of its patches, because each adds `--accept-key-price`. It passes with one removed.

## Banks, without a finding

| what ran | checked |
|---|---|
| Three campaigns of 120 s, and one of 60 s on 98e6ce15, with two replicas of each participant: kills, pauses, crashes and pauses of PostgreSQL, stalls of the chain, hooks that fail or answer late, altered and replayed messages, and a tenth of the responses lost. JSON, pacs.008, look-ups and cancellations race for one UETR. All but the first also restore the sender's database under load. | 26,054 statuses of 9,847 payments. Each status equals the ledger's, and none changed. Each transfer is one credit, each return happened once, and the receiver's proven balance agrees. No name, phone number or town is in a node's files or a log. |
| Two replicas offer about 2,100 USD and 520 EUR with limits of 1,000 and 300, as exchanges, payments, payouts to new accounts and holds. | They spent or held 985.28 USD and 280.26 EUR, and `account show` had exactly the rest. |
| A limited key at a sender, a dealer and a receiver; a file above its limit; a removed and an expired key; five forbidden actions | No limit was exceeded. Another key paid each remaining order once. |
| Every route of the OpenAPI document with the read-only token | Only the documented ones are permitted. |
| 20 files of `variants`, 23 resent or altered messages, 18 new ones, and 12 answers of a hook | The UETR was paid once. Each refusal names its cause, and none is `RJCT`. The 8 variants with other text got `conflict`. |
| Extreme texts from JSON as pacs.008 and pacs.004; six statements after holds, failures, exchanges and returns | They are valid, and each closing balance equals the proven one. |

The last campaign ran twice, because its harness first crashed on a process of PostgreSQL that had exited.

[Getting started](../docs/getting-started.md) works as written, from its second command on.

## Histories

Each run has `bench`'s own checks and the [history checker](../docs/contributing/history-checker.md). Unless noted, it has 7 seats, 3 gateways, the reference delays and the national mix.

| run | commit | seed | offered/s | faults | result |
|---|---|--:|--:|---|---|
| r1 | 7643d570 | 9401 | 1,500 | random, with 27 restarts | no violation |
| d1 | 7643d570 | 9402 | 1,500 | 13 restarts, each with flipped, zeroed, cut or deleted snapshots or deltas | no violation |
| u1 | 7643d570 | 9403 | 1,000 | nodes of 0.5.0 restart in turn. It was meant as an upgrade, but the script replaced no executable. | **C1** |
| u2 | 7643d570 | 9403 | 1,000 | the rolling upgrade of 11 nodes from 0.5.0, then the switch to version 6 | no violation; no slot lost |
| l1 | c15dbb39 | 9404 | 3,000 | 2% loss of all packets; links of 2 Mbit/s, no UDP, a partition, pauses, a wiped seat and gateway | no violation |
| s1 | 6d228fe5 | 9406 | 1,500 | 4 seats, plain transfers; the only gateway is down for 42 s. It skipped no block, so it missed its aim. | no violation |
| s2 | 6d228fe5 | 9407 | 3,000 | 4 seats, plain transfers; the only gateway is wiped while the only holder of old blocks is paused, and is killed three times afterwards | No violation. It executed the skipped blocks, and a terminal and the bridge that had been down got every payment. |
| f45b | 6d228fe5 | 9408 | 100 | **45 seats** with slots of 2.5 s and no delays; pauses of 22 and 16 nodes, a partition, 21 restarts | no violation |
| u3 | 6d228fe5 | 9403 | 1,000 | u1 again, after the fix | no violation |
| o1 | 6d228fe5 | 9409 | 12,000 | plain transfers at 4.4 times the block limit for 45 s, with 34 restarts | no violation; 439,921 refusals, and none unresolved |
| d2 | 16adcdf1 | 9410 | 4,000 | 1% loss, random faults, and damaged snapshots | no violation |
| l2 | 98e6ce15 | 9412 | 2,000 | those of l1 | no violation |
| u4 | 98e6ce15 | 9411 | 1,000 | the rolling upgrade of 11 nodes. The script crashed before the switch. | no violation |
| u5 | 98e6ce15 | 9415 | 1,000 | 4 seats and 2 gateways: the rolling upgrade, then the switch to version 6 | No violation. The p99 was 20 s, on saturated cores. |
| o2 | 98e6ce15 | 9413 | 8,000 | three times the block limit for 30 s, with the SDK's retries, random faults and damaged snapshots | **P4 is violated** |

**o2 is open.** Three of eight validators were killed while one was wiped. After the quorum had returned, nine nodes needed 3,051 to 3,133 ms for the next final block, against the limit of 3,000. All had the same final
block meanwhile, and both checkers agree. 4,654 transfers were still unresolved after 90 s. Up to three clusters shared the four cores, which were fully busy, so it fits the known issue of validators that lack CPU time. That is not
traced, and the run was not repeated. The checker found no other violation.

With slots of 750 ms, 53 nodes saturated the four cores. Blocks took about 3 s, and the measurement had not begun after four minutes, so that run was stopped.

[The recorder of the whole system](tester-clients.md#recorded-histories) ran on c15dbb39 with the seed 9405: 80,173 receipts, 2,487 calls, 8 server faults and 164 signals to clients. On 98e6ce15, the seed 9414 gave 61,668 receipts, 1,921 calls and 4 server faults. Neither run violated any of its 122 or 123 rules.

## The "Must show" lines

"Read" means that only the author's figures were read.

| issue | line | verdict |
|---|---|---|
| 65 | the demo | met |
| 65 | valid messages, another library's, proven balances | Met, except that the schema of pacs.004 is derived, and not the published file. The check failed once on c15dbb39, when a statement began in the current millisecond; its author had already fixed that. |
| 65 | 10,000 payments across kills; resent and altered messages; no name in a block | Met: 86 kills. Here, a JSON request was repeated after a real expiry; a pacs.008 was repeated only within it. |
| 65 | at most 1,000 USD | met |
| 65 | 1,000 payments/s; one page | Read: five of six runs meet it, and one through a dealer misses by 32 ms. The page has about 1,500 words. The mode without a database was not built. |
| 63 | the seeded test, which fails without each rule | met |
| 63 | the "design" issues are gone; the cases pass | **Partly.** `fast_clock_hides_a_position` remains, and `forges_a_claim` and `two_customers_pay` remain for programs and requests of 0.5.0 and imported invoices. For the cases, see below. |
| 63 | one commit, no request, four connections | met: 1, 0 and 1 |
| 63 | webhooks at 2,000/s | met with batches: 3,739, 3,919 and 4,124 |
| 63 | no cycle, far fewer lines, 400 words, P5 | 270 words, and P5 is as required, with two stated conditions. Read: no cycle, and the lines fell by only 14%, which is **missed**. |
| 64 | the seeded model | met |
| 64 | the "design" issues are gone; the cases pass; old files open | Met. The fixtures of old files were not run. |
| 64 | the service's rates, and the four interfaces | Read: exchanges meet it, and one of three runs of payouts misses by 12 ms. |
| 64 | 450 words; half of the options | 416 words. **Missed:** `transfer -h` lists 20 options, but the command has 41. |
| 66 | the interrupted recovery | met |
| 66 | each row is fixed, or has a real attempt | Met. 11 of 15 are fixed. `damaged_segment_destroys_both` has a measured attempt, two are reduced, and `renewal_extends_a_handover` has an argument but no attempt. |
| 66 | the list is true and sorted | `scripts/check-known-issues` passes, and the list is sorted by harm. Its tests were not all run. |
| 62 | step 5: the late gateway is named within 2 minutes | met: after 60 s, and no alert blamed a clock |

Of the 138 cases of `@consumers`, `@connectors`, `@positions`, `@payers` and `@queries` and the interrupted recovery, none showed its bug, and 136 passed. Six of those needed a second run after a failure of the harness: three lacked a variable, one the C library,
one had the repeated flag, and one lagged too far on busy cores. One of the other two needs PostgreSQL 17, and the other is retired. Their controls were not run.

## Second reading

| change | verdict |
|---|---|
| Checker: `expired` without a receipt | As strict for `expired`, because a new rule forbids any payment after it. But the condition also skips an authorization that is `captured` or `released` without an `id`, which failed before. |
| Checker: the status of `batch cancel` | As strict. Only that new rule skips it, and the count must still equal the chain's. |
| Checker: a commit certificate confirms a block | It follows the manual, and is looser by about a slot. Neither version compares the block's hash. |
| Checker: a hold is unknown at gateways that all lie | Right for four of the five proxies. It also excuses the one that only corrupts pushes. |
| `latency_includes_the_comparison_of_gateways` | It detects the same omission with the same 40 ms. That was a whole round trip, and is now a fifth of one; the expected wait is 100 ms. Default finality is no longer covered. |
| `next_seat_is_not_followed…` | It was inverted with the rule. The successor is as exact, and the bound on announcements per round rose from one to two, which `no_third_announcement…` checks. |
| The payer's replaced tests: 20 successors were read, and 10 predecessors | As strict under the new rules, with four exceptions below. |
| The simulated operator, and `wiped_seats_return_in_short_terms…` | As strict: the same seed and limits, and the operator helps less often. |
| Every Rust test and helper that changed or disappeared from fde5dee2 to 9f918368, and the changes of CI, scripts and alert tests | No limit or seed was loosened. See below. |

The payer's exceptions:

- [pay-once.md](pay-once.md) says that `frozen_payer_reports_no_row_as_paid` covers a conflict during a run. It does not: it only checks that `Payer::connect` refuses a frozen state. It has also lost its dry run.
- Neither named successor of `audit_of_a_stale_block_proves_…` has a stale block.
- `rerun_after_a_crash_pays_each_row_once_…` no longer reorders the rows. Only the model does.
- `deposit_of_a_former_issuer_…` has lost the refusal by the former issuer's journal, with that option.

The changes since fde5dee2 that alter an input or an expectation:

| test | verdict |
|---|---|
| `backlog_above_the_capacity_…` | It has the same assertions for a sender that already has accepted transfers. Its former sender, which had none, is no longer covered. |
| the harness of `fairness.rs` | Its proposer now always takes urgent batches first. The real pool lets a deferrable batch be passed by only a block's number of batches, so the harness is somewhat kinder. The former known issue passes with its old inputs. |
| `nearest_seat_relays_…`, `random_loss_is_measured_…`, the kinds of frame, and the order of compact batches | They have the exact values of the new rules. |
| `gossip_above_the_datagram_rate_uses_tcp`, `replaces_a_session_whose_connection_drops_packets` | Their sizes changed so that they still reach TCP. |
| the tests of padding and of `map_produced_tasks` | They were deleted with their code. |
| the tests of `round_limit.rs`, `replay_memory.rs` and overdue receipts | They are newer than fde5dee2, and changed with their rules. |

## Not covered

- Commits after 98e6ce15, including 9f918368 of the network and be5f9947 of the mempool. Only their changed tests were read.
- `cargo install --git`, for lack of CPU time, and any figure of speed.
- 45 seats with slots of 750 ms, separate machines, power loss, Byzantine validators, large states and huge pages.
- A restore of the receiver under load, a failover of PostgreSQL, a connection to it that drops packets, and changes of the directory beyond the authors' cases.
- The end of a limited key's 24 hours, limited keys in npm, and banks behind restricted or lying gateways.
- Payers and consumers of 0.5.0 during the upgrade. The upgrade's clients were those of `bench`.
