# Storing a bridge's cursor with its payouts

## Problem

A bridge's counter was in its own SQLite file. A disk that is rolled back to a moment equals one that lost power at that moment, so no local rule
can stop the repeat ([the bug](bugs/disk-rollback-repeats-payouts.md)). For the same reason a lane could have only one bridge, and so no failover.
The EVM contract had neither problem, because it stores the next sequence number itself.

## Options

| option | verdict |
|---|---|
| Deliver the SQLite records to the ledger, as the webhook does | It reuses gaps and listings. But a restored database still stops and asks for `--first-sequence`, and a wrong answer skips payments that the ledger lacks. |
| A unique index on the receipt's ID, without a cursor | It prevents repeats, but a new bridge cannot tell where to start, and rows can never be deleted. |
| A lease or an advisory lock for one active bridge | A paused holder stops payouts until a timeout, and still needs a fencing token, which the cursor already is. |
| `BEGIN`, `SELECT ... FOR UPDATE`, the inserts, `COMMIT` | A bridge that is paused between two statements keeps the row lock, and blocks the other. |
| **A compare-and-set of the cursor and all its effects in one statement** | One round trip, and no lock outlives the server's own work. Both bridges verify every payment. |

Only the last was built. The trait has three methods, and a lost answer needs no rule of its own: the retry fails its comparison.

## Decisions within it

- **No gaps.** A cursor is one number, so it waits for pruned payments, as the contract does. A skip names both ends, because the range that a bridge
  sees depends on which gateways answer at that moment.
- **The cursor has a height.** With two bridges, a counter below the cursor usually means that this bridge's gateway lags. It shows another fork only in a
  block above the cursor's. The SQLite consumer needs a clock for the same question.
- **`--first-sequence` is harmless in a restart script**, because a sink that loses its cursor loses the payouts with it. Payment `N - 1` must be proven
  by the first request, so a number that is too high is not made right by later payments.
- **A bridge's SQLite database is refused as `--state`.** Its counter would fall behind, and a later run without `--sink` would pay again.
- **tokio-postgres**, not sqlx: four statements need no pool, macros or migrations. Its default `sslmode=prefer` lets anyone on the path turn TLS off, and fails
  on a self-signed local server once certificates are verified. So the default is `require` for other hosts, and `disable` for the local one.

## Faults that a tester found

| fault | fix | rejected |
|---|---|---|
| During `pg_restore --clean`, bridges committed the lost payments before the operator's trigger existed: 5 of 8 were never posted. | A commit requires the foreign key of `tilbury_payments`. A serial restore drops foreign keys before triggers, and creates them afterwards. A parallel one has no such order, and a bridge that starts while the tables are absent creates them, so the manual excludes both. | A trigger of our own: triggers are restored in the order of their names. |
| A primary that accepted TCP and never answered hid its promoted standby. | One login timeout per host. The library has one only for TCP. | Shuffling the hosts, which bounds no delay. |
| With a `statement_timeout` of 5 s and a trigger of 5 ms, a backlog stopped at 128 of 6,000. | A timeout halves the commit, and a full commit raises the limit by an eighth. | A fixed size, which a slower trigger exceeds. Halving at every error, which shrinks it to 1 in an outage. |
| The previous SQLite bridge, restarted, paid the sink's payments again. | A sink's bridge writes a second marker for its lane. A failure is a warning, because the sink does not need it. | |
| `--skip-gap` skipped payments that gateways served. | Each skipped payment must be in a range that they report as pruned. | |

## Measured

A debug build, four validators, three gateways and PostgreSQL 15 without TLS shared three cores of a machine with a load average above 80. So compare the rows only. These runs precede the foreign key and the sink's marker.

| bridge | block time to printed payout, median and maximum of 20 | a backlog of 100,000 payouts to as many addresses, three alternating runs |
|---|--:|--:|
| SQLite, `--no-cross-check` | 829, 1,036 ms | not measured |
| SQLite | 886, 1,082 ms | 4.5, 4.4, 4.3 s |
| PostgreSQL | 880, 942 ms | 4.6, 4.1, 5.5 s |

## Test

`postgres_sink_of_two_bridges_pays_once_through_kills_pauses_and_disk_rollbacks` sends 24,000 payments past two bridges, which are killed, paused and rolled
back in turn, and crashes the server once. It drops the primary key of the payments first, so that only the cursor protects them.
