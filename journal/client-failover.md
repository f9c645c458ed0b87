# Failover and exactly-once processing in the client

## Problem

A terminal must verify every payment within 4 s of its submission when its gateway dies, and must notice a gateway that
withholds. A payer's transfer must survive the death of the gateway that accepted it. Finality takes up to 1.9 s of the 4 s.
One process simulates about 15,000 terminals, so whatever a subscription does while idle is multiplied by that.

## Submission

| option | cost |
|---|---|
| Send every transfer to two gateways | Doubles signature checks and dissemination at all times. |
| Resubmit when no receipt has arrived after a timeout | The timeout must exceed finality, about 2 s, and the retry needs 1.9 s more. That leaves no margin. Each payer also needs a subscription. |
| **Retain accepted transfers, and watch the gateway** | Five status requests per second and gateway, and about 2.5 s of transactions in memory. |

The submitter keeps an accepted transfer until that gateway reports a finalized block one slot later. A failed status
request resubmits all of them, newest first. This does not catch a gateway that lies about its status and discards the
transfer. `Payer` does, by resubmitting whatever has no receipt once the submitter is idle.

Requests are not delayed to fill a batch. A transaction after a gap of 1 ms leaves at once, and batches form only from what
arrives during that millisecond or while 64 requests are in flight.

Against a server that accepts everything, one submitter sent 140,000 transactions per second for 6 s with 0.26 to 0.28 cores
and 119 MB (three runs, signing excluded). At 3,000 per second it used 0.22 cores: nearly every transaction is then a request of
its own, which is the price of adding no delay.

With 4 validators, 5 gateways, the reference delays and 300 transfers per second, killing one gateway gave a p99 of 2.10 s and a
maximum of 2.33 s over 5,233 payments (one run).

## Withholding

A gap in the sequence numbers shows only payments that a later one follows. For the newest, the client asks for an account
proof. Fetching it over HTTP races with the pushed payments, so it would need a grace period, and it advances the light client
behind the back of the gateway that builds ancestry proofs for it. The audit therefore travels in the subscription, after the
receipts that it counts: a higher counter is withholding, with no timing involved.

An audit costs a pairing, so it runs every 10 s and a fleet can turn it off. Unsigned heartbeats, which cost nothing to check,
catch the common case of an honest gateway that lost its peers.

The cross-check with a second gateway runs on a copy of the light client, beside the subscription. Running it inline would hold
payments for up to 5 s whenever the second gateway is silent.

## Exactly once

Writing a state file and then acting is at most once, and the reverse order is at least once. The effect must be in the same
transaction as the counter, so the terminal and the bridge are two handlers of one SQLite consumer. Printed lines are a
notification, not the effect. A commit holds all receipts of one message, at most 64, so a backlog costs one sync per 64 payments.

The kill test once failed on a line that was half JSON. Each line is one `write`, but Linux ends the write of a killed process at
a page boundary: of 400 kills of a process that printed to a file, 7 left an unterminated line, each at a multiple of 4,096
bytes. A reader must discard an unterminated last line, and the test now does.

## A wrong guess: a fixed audit deadline

The first version gave an audit 5 s. Its answer follows the backlog, so a bridge that was 500,000 payments behind left an honest
gateway 17 times. Extending the deadline with each receipt would let a gateway drip a busy lane for ever. The deadline now
excludes only the time that the client itself spends on events.

## HTTP client

`reqwest` with TLS and no default provider was not used: Cargo unifies features, so every other `reqwest` client in the binary
would then need a process-wide TLS provider. `hyper-util` with one `hyper-rustls` connector serves both HTTP and WebSocket.
