# One position record and one decision table

## Problem

Each repair of [restore detection](acting-once.md) had added a file or a branch. A consumer had seven side files, and the rules that chose its first
payment were spread over eight functions that also read directories and updated tables. Nine branches in the readers tested the format version.

## Design

- A marker holds everything about a path's position, and is written twice. Three side files remain: those two and the lock.
- `Evidence::decide_start` is a pure function of the stored position, the markers and `--first-sequence`. Its rules are the previous ones, so the model tests,
  which disable each rule in turn, needed no change to their scenarios.
- Only `migrations` knows earlier formats. The guess whether a format 1 file is a copy runs once, in the conversion.

## A second marker that cannot be written

With a read-only home directory, a bridge logged a warning and continued. A restore of its directory then repeated 3 of 6 payouts.

| option | verdict |
|---|---|
| Warn | The default loses money, and the log is read afterwards. |
| Fall back to the database's directory, or to `/tmp` | The first is restored with the database, and the second is lost with the container. |
| A flag that runs without it | It would be copied into every container definition. A second volume is no more work. |
| **Stop, and name the directory, the cause and `XDG_STATE_HOME`** | At the start, before any payment, and after any later commit whose marker fails. |

The first version also stopped when the directory was deleted during a run. The consumer now creates it again, as a restart does.
`invoice` still only warns. A cashier can be another user, its change is in the first marker, and the consumer's next commit writes it to the second.

## Reading an old format

| option | verdict |
|---|---|
| Branches in every query | They multiply with each format. |
| Convert on the first read | A listing would lock out the running terminal of the earlier release. |
| Temporary views in the new shape | A second description of every migration, and `INDEXED BY` fails on a view. |
| **Convert a copy in memory, again whenever `data_version` changes** | The migrations are the only description. It needs memory of the file's size, until the upgrade is complete. |

## What became of the known issues

| issue | result |
|---|---|
| [An invoice of a skipped payment](bugs/skipped-payment-left-invoice-payable.md) | Parked whenever the chain leaves a doubt. |
| [The second list of an upgraded till](bugs/later-import-escaped-skipped-payments.md) | Fixed in the migration. |
| [A refund of an abandoned fork](bugs/recovered-till-kept-abandoned-refunds.md) | Marked until it is proven or disproven. |
| [A suspended reader](bugs/suspended-reader-stops-terminal.md) | The consumer waits, and names it. |
| [A silent gateway](gateway-majority.md), [webhook IDs](webhook-ids.md) | Fixed. |

The others are limits. Each has a twin with the same inputs, in which the present behaviour is required.

| limit | its twin |
|---|---|
| [A rollback of the whole disk](bugs/disk-rollback-repeats-payouts.md), without a [sink](sinks.md) | a power loss at the snapshot |
| [A backup of 0.1.0](bugs/format-1-copy-passes-as-original.md), in place | an original that was stopped at the backup, and read later |
| [A converted listing](bugs/listing-forced-a-skip.md) causes a refusal | a till of 0.2.0 that gave up the gap: both have one `skipped` row |
| [A copy forgets a cancellation](bugs/restored-copy-expired-paid-invoice.md) | a till that was moved with its open invoices |
| [A failed gateway delays a first start](bugs/failed-head-request-was-not-repeated.md) | a gateway that answers in the fifth second, and shows that the others lag |
| [The clock and all gateways lag](bugs/restored-consumer-acts-behind-lagging-gateways.md) | the same start, earlier |
| [A leaked operator key](bugs/pinned-operator-could-not-be-replaced.md) | the honest operator's checkpoint |

[A slow catch-up after all retired keys stop](bugs/catch-up-takes-step-per-term.md) has no twin, but a count: after one full swap, 30 of 45 trusted keys
remain, and a quorum needs 31.
