# Old programs stop, and old data stays

**Decision.** From 0.6.0, only the programs of the previous release run beside the current ones. The files of every release still open.

## The problem

Release 0.5.0 served nodes, payers and gateways of four earlier releases. That cost 762 production lines, four builds in CI, and six known issues. It also
cost users: an account's first batch sent a transaction that stopped its old payers, and took 2.48, 2.22 and 2.13 s instead of 1.50, 1.47 and 1.58 s.
Meanwhile nothing tested the one upgrade that operators would make. 0.5.0 had no fixture, and the rolling test asserted a lower protocol version.

Our first guess was that compatibility was the main source of complexity. It was 0.5% of the production lines.

## Options

| Option | Result |
|---|---|
| Keep every program running | Each new message and ledger rule needs four more cases. Rejected. |
| Also pass old data through an intermediate release, as TigerBeetle does | It would delete 162 lines for chains of version 1, and about 1,500 of migrations. But a stored file would stop opening. Rejected: with `BaseRound` disabled, the chain of 0.1.0 never finalized again. |
| Refuse old programs, and keep old data | Chosen. |

## What was removed

| Mechanism | Net lines | Its tests |
|---|--:|---|
| Proposers defer or refuse a version signal while outdated candidates could be elected, on chains of version 2 or 3 | about 400 | consensus `version_switch` (2), four of the ledger's, the case of version 2 in its two late bonds, and `collect_versions` |
| Leases and sync with peers of 0.3.0 | about 160 | two of the signer, the lease model's session, one of sync |
| The payer's upgrade transaction, deferred journal migration and wait for refunds of 0.4.0 | about 200 | two of the journal's migration, and the guard `UpgradeFirst` |
| Denials of gateways of 0.4.0, which name no heights | about 10 | |
| Released clients that decode newer receipts: `compound_receipts`, the terminal and the light client of 0.1.0 | | these |

A node now refuses a peer that reports a protocol version below 5.

**The first row leaves one hazard.** A chain of version 2 or 3 that schedules version 6 can elect standbys of 0.5.0, and halt. Scheduling version 5 first avoids
that, because every admitted peer executes it. For the same reason, the simulator's regression seeds that schedule version 3, 4 or 5 now give every node that version.
Their other draws are unchanged.

## Retired known issues

| Test | Its trigger |
|---|---|
| `released_contract_waits` | A contract of 0.2.0. `docs/evm-bridge.md` keeps the step that makes it pay, and its test stays. |
| `refund_row_of_release_0_4`, `first_release_pays`, `order_overlaps_a_payment` | A running payer of 0.1.0 to 0.4.0. A name that such a payer has already paid is old data, and remains an issue. |
| `proxy_with_a_fast_clock` | A gateway of 0.4.0. |

## Fixtures instead of binaries

`crates/tilbury/tests/fixtures/README.md` lists them. Three things went wrong while we recorded them:

- **A fixture ages.** A half-paid batch has live keys for a week, and expired ones afterwards, so its test would change its course on a later day. The programs
  therefore ran 40 days in the past. The previous release's binary covers live keys.
- **`--timeout-s 0` did not make a half-paid batch.** The upgrade test used it for a row "without a result". In all five recordings, that row never executed,
  which is the harmless case. The writer now pauses the validator, so the row executes after its payer has ended.
- **A checkout is a copy.** A database with a file identity then looks restored, and a signer directory needs `--trust-block`. The conversion in place
  is tested with 0.5.0 only.

One recorded stop of 0.1.0 replaces eight live ones, which now stop 0.5.0. The simulator still draws random stops of version 1.

## Second reading of three test changes

A model that had written none of them compared each with 0.5.0. The corrections below are its own.

| Change | Finding | Now |
|---|---|---|
| The simulator's check of a version switch (seed 407) | The reason holds: no rule can detect a false signal. But every forging seat counted as upgraded, even one that had signalled nothing. No test kept the case, and the manual did not state the assumption. | Such a seat counts only once it has proposed a block with a signal. The 67 seeds below 4,000 with an outdated Byzantine validator pass. `forged_signal_of_an_outdated_seat_can_switch_the_version` keeps seed 407, and `docs/governance.md` has the bound. |
| One recorded stop of 0.1.0 for eight live ones | It kept the hardest case: SIGKILL, a handoff and an absent seat. It lost the restart of all seats, the agreement of all nodes and the limit of the lag. | `killed_chain.rs` has these three again. The lag is sampled from the nodes' statuses, where the live test read every change. |
| `stored_formats`: the second payment is `recorded` | Weakened. The invoice had no nonce, so the test no longer showed that a converted database can release goods. The fixture's writer shared that function, so a fixture of 0.6.0 would have failed the test. | The sale has a nonce and a running terminal. It must be `released`, and `invoice --wait` must exit with 0. |
| `stored_formats`: the journal is asked for its batch, in place of a dry run | As strict, together with `released_clients`, which repeats the batch of each release through the program. | unchanged |

A scripted case for the forged signal came first, and passed without the exemption too: upgraded standbys had supplied the quorum. Without them, two strategies caused no switch.

The same reader checked `balance_ignores_a_claim_of_no_holds_from_before_the_question`, whose lag fell from 40 to 13 blocks, so that it stays within the mock's term of 20. It passed 100 of 100 runs,
and failed 25 of 25 with a client that accepts the earlier claim.

**Not restored for 0.1.0:** a stop by SIGTERM or within a term, released clients under load, the limits of 6 s and 3 s, and the comparison of all signatures across the upgrade. They need
its binary, or a new fixture: the recorded genesis is no test network, so its nodes refuse to write a trace. The live test still checks all of them from 0.5.0. The upgrade from protocol
version 1 has those stops and signatures only in the simulator and the model check.
