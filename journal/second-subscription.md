# Two subscriptions for an open invoice, and one quiet one without

## Problem

Two requirements pull in opposite directions. One gateway that is slow but alive raised the p99 to 3.6 s, because a terminal left only dead gateways.
And an idle terminal must use at most 30 MB a month, where a heartbeat per second and an audit per 10 s take several hundred.

## Options

| option | verdict |
|---|---|
| Leave a gateway whose proofs arrive late | The first late payment pays for the detection, and most terminals see one payment a minute. |
| Two equal subscriptions at all times | It doubles a gateway's connections, heartbeats and audits. 120,000 connections exceed five gateways with 20,000 descriptors each. |
| One connection whose heartbeat a new message changes, and a second one per invoice | It needs a new message, which gateways of the first release refuse. |
| Reconnect whenever an invoice opens or ends | Two handshakes per sale for the first connection, and a moment without any. |
| **A standing connection that is always quiet, and an active one per invoice** | One handshake per sale, and no change of the API. |

A prototype on the first release measured the gain with a gateway whose link takes 1 s: 3.6 s without a remedy, 2.96 s with a second subscription
alone, 2.84 s with [hedged submissions](submission-hedging.md) alone, and 2.0 s with both. The second subscription cost 78% more pushed bytes.

## Details that mattered

- **Each connection has its own copy of the trusted state**, because a gateway builds ancestry proofs for the header that its own messages led to.
  The subscription's state is the newest copy. Merging them also compares them, so two gateways on different forks freeze the client.
- **A duplicate costs no pairing**, which takes a terminal 170 ms. It is recognized by its position in the stream. Its certificate is kept unverified, and is
  verified only if a later ancestry proof refers to it.
- **The active connection goes to the nearest other gateway**, by the shortest handshake seen. A gateway of unknown distance is tried first, so a few sales
  measure all of them without a probe. The configured order stays the order of failover, which spreads a dead gateway's terminals.
- **The two connections must avoid each other.** At first each failed over by itself, and terminals that had started before their gateways ended with both at one. With that gateway 1 s
  slow, the p99 on one machine was 2.68 s. Now the active one tries the standing one's gateway last, and moves when the standing one arrives at its own.
- **The nearest other gateway can share the first one's failure.** With ten gateways in five regions, both connections were in one region. When its links were capped, the p99 at
  45 seats was 5,085 ms with a maximum of 6,963, although no slot was lost, and transfers without a terminal had 2,384. Each cap began with four seconds above 3 s, until the gateways reported that they
  were syncing. One machine had shown 2,094, because it ran one gateway per region. Gateways whose handshake times differ by less than 20 ms now count as one region. A configured region for each
  URL would be exact, but a deployed terminal's list has none, and a wrong guess only costs the latency of a farther second gateway.
- **Handoffs were most of the idle budget:** about 1.6 KB every 150 s is 27 MB a month. Gateways defer them for a subscriber with a slow heartbeat. That would
  delay the standing connection's first payment by a catch-up, so it sends an audit when the active connection has learned a newer set.
- **reqwest sends a TCP keepalive every 15 s by default**, which is 18 MB a month by itself. It is off.
- **After an outage, timeouts are up to eight times as long**, in case the link is slow. If the gateway's machine was off instead, the kernel repeats the SYN of
  such an attempt up to 16 s apart. A new attempt now races the old one every 3 s.

## One gateway that is 1 s slow

On one machine, with 600 terminals at 200 transfers a second and across a handoff, the p99 is 1901 ms, and no payment arrives through the slow gateway first.

On 45 machines with 6,000 terminals, before the connections avoided each other, it was 1.9 s for 20 s and then rose to 2.6 s: 2294 ms in all. In the slow gateway's region, the share of
payments that it delivered first grew from nothing to 11%, so ever more active connections were late or missing. The first guess, that 40 disconnections had put both connections at one
gateway, does not hold: another run rose alike without any disconnection. The rise starts near an election, but elections do not cause it on one machine. It also starts about when the
1,200 terminals of one address have cycled through their ephemeral ports. The cause is not known.

## An idle terminal's traffic

`terminal` ran for an hour behind a TLS proxy, on a chain with four seats and the default slots and epochs. The proxy read `TCP_INFO`, and added 52 bytes of headers per segment.
The hour took 17,067 bytes in 149 segments: 137 bytes per heartbeat, and the rest for the handshakes and two audits. That is 12.3 MB in 30 days. With 45 seats, each of the
960 audits of a month also brings a catch-up page of up to 3.6 KB, which gives an estimate of 16 MB.

`TCP_RTO_MIN_US` on the client's sockets is not set: reqwest has no hook for socket options. It would shorten the client's own retransmissions, which
only submissions have, and a late submission is repeated on another connection anyway.

## After a stall

With 400 terminals at 60 transfers a second, every payment of a 30 s stall was verified within 1.8 s of the first new final block, and those of a restart of every node within 2.6 s of the last start.
With 6,000 terminals at 500 a second on the same machine, which other jobs overloaded, the fleet got 0.5 to 1.0 cores and queued for 12 to 20 s, with one connection per terminal as with two.
Its starved connections then timed out and reconnected, which added work. That run measures the harness: a real terminal has its own processor.
