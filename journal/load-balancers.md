# Clients behind a load balancer

**Problem.** Clients treated a URL as one gateway, and a proxy as transparent. Model testers put two gateways behind a balancer:

| fault | before | after |
|---|---|---|
| One backend lacks old receipts | `statement` and a rerun of `transfer` each failed with one of the two orders of the backends | both pass with both |
| A limit of 3 requests/s, 10,000 rows | 110 refusals/s; behind nginx, 5,806 of 5,866 submissions refused | 3 refusals/s, done in 13 s; nginx was not run again |
| An idle timeout of 50 s, as in Debian's HAProxy | a reconnection every 50 s | none in 170 s |
| `OPTIONS /ready`, HAProxy's default check | always 200, from the CORS layer | as `GET` |

The figures after the change are single runs on a busy machine.

## Backends that retain different receipts

| option | verdict |
|---|---|
| A gateway that lacks receipts is not ready | It removes a gateway that serves all new payments, possibly for days |
| The gateway forwards to its `receipt_sources` | It needs configuration, and with that configuration it imports them anyway |
| Gateways send an ID | An ID does not tell how many others exist |
| **Ask the URL 32 times on separate connections, and take the lowest claim** | Chosen. It works with released gateways, and with balancing per connection or per request |

The samples ask for the stream's range, not for the page: backends that start at 3, 6 and 8 all refuse receipt 1, and the gap must end at 2.
A consumer requests its gaps after each audit, up to every 6 s, so a position is sampled fully once and then at one backend per request.
Affinity by client address defeats this, as it would any client-side method.

## Backoff

The backoff is in `Gateway`, so it covers submissions, queries and subscriptions together. A request during it fails at once with the stored refusal.
Waiting instead would turn a rate limit into a timeout, and delay the failover to another gateway. A proxy's 429 also used to count as a dead
gateway, which resubmitted every unsettled transaction, and as a proxy without WebSockets.

## Heartbeats

| interval | heartbeats per month, at the measured 137 bytes | verdict |
|---|--:|---|
| 58 s | 6.1 MB | above HAProxy's 50 s |
| **40 s** | 8.9 MB | chosen; an idle terminal needs about 15 of its 30 MB |
| 25 s | 14.2 MB | below 30 s, gateways stop deferring handoffs, which adds 27 MB |
| adaptive | | It needs state, and cannot tell an idle timeout from a lost link |
