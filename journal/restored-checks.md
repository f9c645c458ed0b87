# Checks that had become weaker

A model audited the changes to the tests between 0.3.0 and 0.4.0 (findings/checks.md). Six waits hid product bugs, and ten changes weakened a check.

A model that wrote none of the restorations then read each check again. "Ran" means that it also ran the test.

| | state | evidence |
|---|---|---|
| C1 | restored | `edge_completes_the_lookup_of_a_gateway_that_is_behind` fails on any answer but `final`. |
| C2 | restored, with three waits | No test waits for the gateways after funding, `add-asset` or a remittance's step. Two waits precede an unverified `account show` or an expected refusal. The third is in C15's test. |
| C3 | restored | The funding transfers share their journal without a mutex. |
| C4 | restored; ran | The product was [fixed](bugs/payment-after-subscribed-stops-terminal.md), but five tests still paid only after `current`. They pay after `subscribed` again. |
| C5 | restored | A term that is being downloaded gets `not_caught_up`, and the test repeats only retryable errors. |
| C6 | restored; ran | The recovery's test no longer waits for a live block. `signer recover --final-block` [needs no certificate](bugs/recovery-needed-a-lost-certificate.md). |
| C7 | restored in part | Recipients check receipt IDs, and an unfinished look-up makes `bench` fail as inconclusive ([the bug](bugs/bench-misses-second-execution.md)). The count still allows one payment for each unconfirmed refusal, but such a run cannot pass. **The `headroom` collapse has no checked history.** |
| C8 | restored in part | Each Rust `known_issue_` test is expected to fail with its own message, and the format-2 export and the changed deadline are known issues. P5 no longer assumes one consumer or no rollback. **The assumption "Validator clocks" remains**, and e9de842 did not list it: a lease cannot be timed without one. |
| C9 | restored | `bench` uses the bridge's default majority, unless a fault without an end takes it away. So do the consumers' tests, except three whose other gateways prove no block. |
| C10 | restored | The retry loop is gone. The test's chain is on tmpfs, so no fsync takes a part of its poll. |
| C11 | restored; ran | The limit is 90 s again, and the gateway [needs 68 s](bugs/holder-slower-than-the-chain-was-kept.md). That is still above P4's 60 s. |
| C12 | restored; ran | The payer model runs 300 seeds. |
| C13 | restored | Its seed stopped failing after an unrelated change, as four had before. The test now keeps the scenario, and varies only the seed of the run. 10 of 60 such runs stall, for 3,025 to 3,100 ms, so a change of timing is unlikely to hide all. Each runs again without time limits, and must pass with a stall of at most 4 s. It costs 74 s of CPU time. |
| C14 | restored | New tests: payments during 400 reconnections, and immediate retries during a sync. |
| C15 | restored; ran | No wait precedes the assertion about the latest block. The test's first step still waits until new fees are provable (c1a6f94d). |
| C16 | restored | `allowance_starts_at_zero_and_is_saved_for_one_period` injects the clock. |

J79 names two more:

- The test of terminals after a long halt repeats no step.
- The simulator's check of P4 exempts every slowed node, although P4 holds up to a delay of 300 ms. `stall_limit_holds_while_every_node_is_slowed_within_the_delay_bound`
  now measures the stalls from the event log, with slow execution, disks or links on every node: 0.98 to 1.35 s. The exemption remains in random scenarios, whose delays mostly exceed that bound.

## Intermittent tests

None of these causes was reproduced; they are from reading.

- The upgrade tests and the checked history enforce stalls of 3 s, and ran beside PostgreSQL, SeaweedFS, anvil and a browser. They now run after those.
- The test of a queued transfer slept until the surviving validator had proposed. That validator now withholds its proposals.
- The fork tests skipped a gateway that was silent for 10 s. They now wait for a majority.
- `overload_loses_no_accepted_transfer_and_latency_recovers`, `verifies_every_transfer_across_handoffs`, `compressed_year.rs` and the test with Prometheus judge real time. Their limits are unchanged, so a machine that starves them still fails them (J76, open).
- `compressed_year.rs` stopped the old gateway while the new one could still be importing its receipts. It now waits until `missing_receipt_blocks` is 0, as an operator can.

The three races of J75 have fixes, and the loop that hid one is gone (C10).

J77 was a fault of the external case `terminal/cross_check_misses_shorter_fork`. Its copy of a cluster has other ports, but the genesis document still has the original's
endpoints. [The adapted case](patches/reproductions-checks.patch) rejects the copy's packets to those ports, and counted 48 to 84 per run. Its control then passed in 6 of 6 runs, and
its trigger in 1 of 1. Before, 3 of 6 controls failed on 0.4.0; 2 of 2 passed on this code.

## The upgrade from 0.4.0

Two upgrade tests failed with 0.4.0 as the release, and both expected what only earlier releases do. Its payer has idempotency keys, so it finds the paid rows instead of failing.
And from version 4, the ledger counts the signals of the next set, so the switch does not wait for outdated standbys. That test now requires that both stop, and that the chain does not stall.

## Checks that weakened after 0.4.0

- The simulator took a key with a lifetime of 899.001 to 900 s as long, and the ledger as short. Its quota check now has the ledger's boundary. That is from reading: no simulated key has a lifetime between 600 s and a day.
- A rebase left conflict markers in `docs/holds.md`. `scripts/check-lints` now refuses them, and finds those of 1ffe83a4.
- The payer model excused every `EditedRow` that named a failed transfer. It now does so only if the file has fewer such rows than were sent.
- The external `record/check_history.py` crashed on a repeated `PUT /v1/authorizations`, whose answer is the placement's receipt with the hold's present status. A first adaptation
  compared only that status. [This one](patches/reproductions-checks.patch) also checks the receipt's ID, amount and height, and that the hold had ended by then. A record with 20 such
  answers passes, and fails if one's status, height or ID is changed.

A model that had written none of them read the changes since 0.4.0 to the checker's rules, the checks of `bench` and the simulator, `scripts/check-history` and the adaptations in
[patches/](patches). Two checks exempt more than before: the simulator's time limits [during the upgrade from version 1](bugs/simulator-missed-a-set-of-the-upgrade.md), where P4 does not apply,
and its key quota in version 5, whose rule has changed. Each adaptation keeps its trigger and its check. One is narrower: the two cases `*_reports_paid_order_as_failed` now need
0.4.0 for their retry.

## A history of orders

`answers_of_services_and_consumers_match_the_ledger_during_faults` sends 48 orders: refunded, failing and concurrently cancelled payouts, exchanges, and captured
and released holds. Three services reach the chain through a load balancer, an edge and a list of gateways. A gateway and a validator are killed, a gateway is
paused, and the edge, a terminal with a webhook and a default bridge restart. The answers must match the proven receipts and balances. It has no sink and no pruning,
and the independent checker does not read it. It passed 16 of 16 runs, 12 of them on two cores, in 22 to 41 s where timed.
