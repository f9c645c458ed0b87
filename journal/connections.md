# Connections on slow and changing networks

Four cases from public reports failed on 0.5.0. Each fix aims at the kind. The figures are single runs of those cases on a busy machine.

## TLS

An edge spent 2.2 to 2.9 ms per connection, because both sides preferred P-384. The server of rustls selects by a fixed rank, even if that takes a second ClientHello.

| option | verdict |
|---|---|
| The server offers only X25519 | Every client of 0.5.0 sends a P-384 share, and would pay a round trip. A client that has only NIST curves fails. |
| **One configuration per group, selected by the first group in the ClientHello** | Chosen. No client needs a second ClientHello. Ours now lists X25519 first. |
| The default session cache | It has 256 entries, so with thousands of terminals none resumed. |
| **Stateless tickets** | Chosen. They last 6 to 12 hours. A terminal has commit feeds at all its gateways during a sale, so it has a ticket of the one to which it fails over. |
| Ticket keys that are derived from the certificate's key | They would survive a restart. It needs our own ticket encryption, and weakens TLS 1.2's forward secrecy. An ECDSA certificate gains as much. |

An edge's CPU time per connection with one request, in three runs of 1,500 connections each:

| group and certificate | full handshake, µs | resumed |
|---|--:|--:|
| P-384, RSA-2048 | 1,933; 1,687; 1,847 | 1,087; 1,013; 1,367 |
| X25519, RSA-2048 | 1,127; 1,027; 920 | 307; 287; 293 |
| X25519, ECDSA P-256 | 420; 353; 387 | 380; 400; 347 |

So 250,000 terminals cost about 100 core-seconds with an ECDSA certificate or with tickets, against 460 before (calculated). A client that lists P-384 first still costs the first row, as this machine's OpenSSL does.

## Name resolution

With a silent first name server, glibc needs 5 s, which was each request's timeout. Each attempt started again, so a terminal released nothing.

A cache with a fixed lifetime would delay a failover by DNS, and `getaddrinfo` does not return the TTL. So every connection still starts or joins a lookup, and uses the last addresses if that takes over
250 ms or fails (RFC 8767). The lookup outlives its request, so a new process loses one timeout. The release took 0.01 s, and `transfer` was final at height 23.

## Flows that a NAT has forgotten

A terminal noticed the silence after 1.5 s, and then waited 5 s on another gateway's idle connection.

| option | verdict |
|---|---|
| Close all idle connections after any timeout | It misses a query, and a new sale, which have seen no timeout yet. |
| `TCP_USER_TIMEOUT` of a few seconds | It also ends connections on a congested cellular link. |
| Repeat every slow read | It doubles the load on an overloaded gateway. |
| **WebSockets use new connections. A read after a pause of 1 s is repeated on a new one if it is 0.5 s late** | Chosen. A busy client has no pauses, and repeats nothing. |

The two payments after a loss of all flows were released in 0.57 and 0.65 s, against 5.3 to 6.2 s.

A WebSocket's handshake on a pooled connection had also taken one round trip instead of two or three, which distorted the guess of regions. Idle connections now close after 45 s, before proxies close them.
The probe before a return to a gateway had a timeout of 1 s, which three round trips of a satellite link exceed. It has 5 s.

## A path that drops large TCP segments

A gateway behind such a tunnel stayed ready while none of its transfers executed. `net.ipv4.tcp_mtu_probing` cures it, and is now in `deploy/`, but a container often cannot set it.
Small segments for all sessions would cost a network with jumbo frames seven times the packets. Small segments after any stall would do so after each loss of a firewall's state.

So a node limits them to 1,220 bytes only when a replacement session stalls in TCP too, within a minute, and it warns. With probing off, the case's transfers took 1.23 s at the median, against 1.24 s before the fault.
A replacement is not replaced in its first 10 s, and only the dialer can set the limit, so it can take several attempts. Payers leave the gateway meanwhile.

The first two cases needed the invoice's nonce from [reproductions-receiving-once.patch](patches/reproductions-receiving-once.patch), and the payer of the name server's case [needs `--new-order`](patches/reproductions-connections.patch).
