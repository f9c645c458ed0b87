# The payment service

## Problem

The command and the npm payer sent 25 keyed payouts a second, because each proves its account, opens a subscription and signs a transaction of its own. A back end that needed
more had to write Borsh and trust its gateway.

## Decisions

| question | chosen | rejected |
|---|---|---|
| What remembers an order | The caller, and the ledger's key. Replicas have no file except the trusted state. | A journal per replica downloads every other replica's receipts: 864 million a day at the target. A shared database makes the service a second system of record. |
| The payer's `Run` | A separate `OrderClient`, which shares its checks and errors. | `Run` sends one transaction at a time, because each part depends on the one before. Orders are independent. |
| Retries | One bulk look-up per transaction, at the faster of two gateways, and a cache of the account's stream. | Without it, a used key among new ones pays a fee, and a restored database that invents a new deadline pays again once the first has passed. A request per key is 10,000 per second. |
| An expired transaction | Its orders are sent again, with no audit. | The key makes that safe, so nothing needs the proof of absence. |
| A past deadline without a receipt | Status 410, which says that this is no proof. | `never_executed` needs the whole stream since the order's creation, which the service does not know. |
| A timeout | Status 504. | With 202, `raise_for_status()` takes an unknown outcome for a success. |
| Refunds | Number N has key N, also if it fails. | The command skips failed parts, so the key of a number depends on the history. Without a journal, a pruned failure would move a retry to another key. With the caller's keys, nothing limits the sum. The two numberings differ after a failure, so the command then refuses unless its journal has sent that failure and every later refund. A first rule compared only the refund with the same number, and missed two failures, another lane, and the command's retry of the service's failure. |
| The feed's cursor | One position per stream, in each event. | One height for all streams needs the counters at that height, which gateways cannot prove for old blocks. An opaque cursor of 100,000 accounts has megabytes. |

## Measurement

`benches/payouts.rs`, with 4 validators, 2 gateways, the reference delays between nodes, and two replicas, on a machine with a load average near 100. One run each.

| | p50, ms | p99, ms |
|---|--:|--:|
| service, 1 payout | 1,055 | |
| service, 100 at once | 1,444 | 1,448 |
| service, 10,000 at once | 2,381 | 2,476 |
| service, 10,000/s for 20 s | 1,556 | 2,007 |
| SDK, 10,000/s for 20 s | 1,409 | 1,783 |

Each replica used 0.5 cores and 270 MB, which is about 100 µs per payout.

## What an integrator found

- A cancellation of a payout's key did not stop an exchange or an authorization with that key, and those had no cancellation. Each first got its own requests. They now share one key space; quotes.md says why.
- The service read only a name's first key. After a failure, the command's retry paid with the second, while the service kept answering `failed`. It now follows the keys, and a cancellation takes the next one.
- A feed accepted a position beyond its stream, and called itself current while it skipped payments.
