# Consumers of 0.5.0, copies and clocks: what a design can still fix

[Receiving once](receiving-once.md) left four known issues and one duplicated rule. For each, the question was whether two executions have equal inputs and need different outputs.

## A waiting `invoice` command of 0.5.0: fixed

It checks the format only when it opens the file. It then polls `invoices.paid_by_sequence` every 25 ms, and exits with 0 for any value, also for a recorded sale.

| option | verdict |
|---|---|
| `tilbury upgrade` refuses while the file is open | The command holds no lock between its reads, and a search of `/proc` misses other containers. |
| Leave the column empty for recorded sales | The command reads the unknown status as `cancelled`, which is false. |
| **Rename the column** | Its next query fails with `no such column`. It costs one statement, and no live code. |

## A bridge of 0.5.0 beside its successor: as safe as in 0.5.0, and no safer

On a chain that started with version 6, `lane assign` asked for nothing. On every chain it had also lost a promise of 0.5.0: at restricted gateways, a replaced bridge does not start.

| what that bridge obeys | verdict |
|---|---|
| A valid receipt that it cannot process | There is none. Anyone can pay a lane, so 0.5.0 parks whatever it does not understand. |
| A receipt with a new encoding | It needs version 6, and stops every released client that reads the account. Once gateways have pruned it, the bridge records a gap and pays again. |
| Gateways refuse its position after an assignment | It waits only while *every* gateway refuses, so one of 0.5.0, or one that lags, lets it pay. A sink's bridge sends no positions at all. |
| Gateways withhold the payments after an assignment | The same, and a subscription does not say whether it is a terminal's. |
| A later position with its own signature | Only its database has that secret, and whoever has the database can convert it, which already stops it. |
| **The lane's claim** | It is read at each start, by databases and sinks. Chosen. |

`lane assign` now reads the claim. If a gateway knows a consumer of 0.5.0 on the lane, the command needs `--confirm-upgraded` on any chain. It then leaves the highest possible claim.
With the released binary, a bridge's database then refused to start at a restricted gateway, and warned at an open one. A sink of 0.5.0 made the command need the flag, and then warned at an open gateway.
The takeover markers on the bridge's own machine are not written any more.

**No design covers the rest.** In one execution, the operator has deleted the old bridge. In the other, it runs on, connected only to a gateway of 0.5.0 that the successor does not list. It
sends no transaction, so the chain and the successor's gateways are equal in both. The successor must pay in the first, and must not in the second. The old bridge in turn sees only valid
receipts, as it would without a successor. The manual of 0.5.0 has the same limit: "Stop it first, and delete it."

## Two running copies of a bridge's store: no design

In one execution, the bridge loses power at time T, and its disk is started on another machine. In the other, the disk is copied at T and started there, while the original runs on. The second machine
has the same disk and sees the same chain. It must pay in the first, since any backup starts without a flag.

| option | verdict |
|---|---|
| The file's identity | A restore changes it too, so restores need a flag again. A cloned disk keeps it. |
| A position at the gateways, as in 0.5.0 | It costs the second commit and the round trip, and fails whenever the copies reach different gateways. It had accidents that paid twice. |
| An assignment for each run | It stops the original from that payment on. The payments between T and it are the same dilemma: paid by the original, or by nobody. It needs the account's key on the bridge. |

The payout *is* the row in the store, so each copy is a complete ledger with each payment once, and its lines and webhooks repeat the same `id`. A program that keeps one ledger
outside must deduplicate by that ID or use a sink, whose compare-and-set admits any number of processes. `tilbury upgrade` says so before a store of 0.5.0 acts again.

## A stored clock offset: fixed

Seed 1,447 of the sales model restored a backup of a machine whose clock was an hour ahead. The next sale expired at its opening, and its payment was parked.

The first guess was to use the offset only while the last audit is recent. But an idle terminal does not audit, so its invoices would last an hour too long. Dropping it at each start has that
fault after every restart. The offset is a fact about one clock, so the database now stores that clock's origin with it: Unix time minus monotonic time. Setting the clock, a reboot and another machine
all change the origin. The later of the two estimates then applies until the next audits, so an invoice can last too long, but a stale offset cannot shorten it. This also covers a correction under a running terminal.
npm and C store no offset.

The sales model passes seeds 0 to 3,999. The models of bridges and of one till pass 2,000 seeds each. Seed 1,447 is a test of its own, which fails without the rule.

## The start check of npm and C

Both call one implementation, `tilbury-terminal/src/start.rs`. Rust asks only for a proof that the previous payment exists, and uses no clock.
[That rule](patches/start-check-without-clocks.patch) was tried for npm. It ends `fast_clock_hides_a_position`, and fails six fault tests:

- In four, a number that is one too high silently skips a payment that arrives before the first audit. `watchPayments` of 0.5.0 promises an error for that.
- In two, gateways that all lag stop a client with a correct position.

Rust has neither problem in that form, because its database knows whether the cursor is an operator's number or its own. It proves only the former, once, opens no sale until then, and lists
what it has skipped. A watcher and a C lane get a bare number at every start. One rule for all needs a stored position that says whether it is proven, which changes both interfaces.
