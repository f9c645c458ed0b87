# Checks that had become weaker

A model audited the changes to the tests between 0.3.0 and 0.4.0 (findings/checks.md). Six waits hid product bugs, and ten changes weakened a check.

| | what was done |
|---|---|
| C2, C15 | The command tests no longer wait for the gateways after funding, `add-asset` or a remittance's step. Two waits remain, each before an unverified `account show` or an expected refusal. |
| C3 | The funding transfers share their journal without a mutex again. |
| C5, C6 | A handoff is requested again only after a retryable error. The recovery no longer waits for a live block. |
| C7, C9 | See [the bug](bugs/bench-misses-second-execution.md). The consumers' tests use the default majority too, except three whose other gateways prove no block. |
| C8 | Tests that asserted a fork, a halt, a slashed honest signer or a second payment now assert the right outcome, and are expected to fail. |
| C10 | The retry loop is gone. The test's chain is on tmpfs, so no fsync takes a part of its poll. |
| C11 | **Not restored.** A gateway leaves a holder that is slower than the chain within 120 s, not 90 s. By calculation, 90 s needs a deficit below the 36 s that one range may take, or a smaller allowance per block. Both would also drop holders that gain on the chain, and skip their receipts. No variant was built. |
| C13 | Its seed stopped failing after an unrelated change, as four had before. The test now keeps the scenario, and varies only the seed of the run. 10 of 60 such runs stall, for 3,025 to 3,100 ms, so a change of timing is unlikely to hide all. Each runs again without time limits, and must pass with a stall of at most 4 s. It costs 74 s of CPU time. |
| C14, C16 | New tests: payments during 400 reconnections, immediate retries during a sync, and the CPU limiter's allowance with an injected clock. |

The simulator's check of P4 still exempts slowed nodes, as P4 does.

## Intermittent tests

None of these causes was reproduced; they are from reading.

- The upgrade tests and the checked history enforce stalls of 3 s, and ran beside PostgreSQL, SeaweedFS, anvil and a browser. They now run after those.
- The test of a queued transfer slept until the surviving validator had proposed. That validator now withholds its proposals.
- The fork tests skipped a gateway that was silent for 10 s. They now wait for a majority.
- `overload_loses_no_accepted_transfer_and_latency_recovers`, `verifies_every_transfer_across_handoffs`, `compressed_year.rs` and the test with Prometheus judge real time. Their limits are unchanged, so a machine that starves them still fails them.

## The upgrade from 0.4.0

Two upgrade tests failed with 0.4.0 as the release, and both expected what only earlier releases do. Its payer has idempotency keys, so it finds the paid rows instead of failing.
And from version 4, the ledger counts the signals of the next set, so the switch does not wait for outdated standbys. That test now requires that both stop, and that the chain does not stall.

## Checks that weakened after 0.4.0

- The simulator took a key with a lifetime of 899.001 to 900 s as long, and the ledger as short. Its quota check now has the ledger's boundary.
- A rebase left conflict markers in `docs/holds.md`. `scripts/check-lints` now refuses them.

## A history of orders

`answers_of_services_and_consumers_match_the_ledger_during_faults` sends 48 orders: refunded, failing and concurrently cancelled payouts, exchanges, and captured
and released holds. Three services reach the chain through a load balancer, an edge and a list of gateways. A gateway and a validator are killed, a gateway is
paused, and the edge, a terminal with a webhook and a default bridge restart. The answers must match the proven receipts and balances. It has no sink and no pruning,
and the independent checker does not read it.
