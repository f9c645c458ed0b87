# Small messages as redundant datagrams

## Problem

The p99 of 2.0 s held only on a network without loss. With 45 validators on separate machines, 3,000 transfers/s, the reference
network applied by the kernel and an MTU of 1,500, release 0.1.0 gave (p99, ms):

| condition | 0.1.0 | a prototype with all five remedies below |
|---|--:|--:|
| clean | 2,000 | 1,955 |
| 1% loss; 3% | 2,266-2,341; 2,515 | 1,957-1,984; 1,976 |
| 14 killed, no loss | 2,584 | 2,133 |
| 1% loss and 14 killed, three alternating runs | 3,099-3,389 | 2,101-2,106 |
| 1% loss with CUBIC | 13,901 | 2,123, with 14 killed |

With everyone up, spare votes hide lost ones, and the tail is a batch that waits behind a lost packet. With 14 killed, every message
counts. Single runs of the prototype at 1% with 14 killed, where no remedy gave 3,200 and all gave 2,120:

| remedy | alone | all but it | cost |
|---|--:|--:|---|
| proposals and signatures as datagrams, repeated after 10 ms | 2,874 | 2,430 | 16 kB/s |
| a missing batch is fetched at once from two near peers | 2,794 | 2,685 | 13 kB/s |
| each batch is copied to the next proposer, with parity | 3,016 | 2,669 | 5% of a gateway's bytes |
| small batches as datagrams | 3,032 | 2,246; 5,008 with CUBIC | none |
| certificates are forwarded to near peers | 2,995 | 2,112 | 2 kB/s |
| *lost:* each consensus message on two TCP connections | 2,858 | | 70% more bytes |
| *lost:* proposers name only batches that are 300 ms old | 3,149 | | |
| *lost:* a low RTO, thin-stream timeouts and trailing packets | 3,219 | | |

The prototype had no bound on its datagrams, and its fetches stopped five validators on 5 Mbit/s links for 30 s. It also had no replay
window, no fallback, and its own Reed-Solomon code. This entry is about the transport that replaced it.

## QUIC datagrams, or UDP keyed from the TLS session

QUIC was the preferred option, because a library would then own packet protection and loss detection. `transport-benchmark
datagram-cost`: 45 processes in a full mesh, each sending and receiving 1,000 messages of 200 bytes per second, which is about a
validator's rate with repeats. Three alternating runs on a busy 32-core VM; the median process.

| transport | cores per node | UDP packets per run |
|---|---|--:|
| quinn 0.11, datagrams, a fixed congestion window | 0.104, 0.065, 0.084 | 318,000-356,000 |
| the same, with acknowledgements delayed by up to 300 ms | 0.096, 0.068, 0.055 | 306,000-335,000 |
| the three TCP connections, one node sampled | 0.052, 0.060, 0.053 | |
| UDP with an AEAD | 0.025, 0.030, 0.037 | 247,000 |

A whole validator has 0.13 cores, and used about that much over TCP. QUIC would add 0.02 to 0.04 where UDP saves 0.02, so it lost. The
guess was that acknowledgement packets were its cost. They add only 25 to 45% to the packets, and asking for rarer ones changed
little. The rest was not profiled. Driving `quinn-proto` from one task was not tried. QUIC would also not have replaced TCP, which
must stay for networks that drop UDP, so it meant a second handshake and admission for each session.

What we own instead is 70 lines around `ring`: a key per direction from TLS's exporter, a counter as the nonce, and a replay window.
ChaCha20-Poly1305 has no practical limit on packets per key, so there is no key update.

## Redundancy

XOR parity over groups of four shards replaced Reed-Solomon. Most messages are one shard, for which any code is a copy, and a batch is
two or three. What parity misses is fetched.

`run-wide-area.sh 160 LOSS 100`: two network namespaces, a round trip of 160 ms, random loss by nftables, MTU 1,500, both transports at
the same time. *Votes* is the time until the messages of all 30 senders have arrived, 800 times. *Batches* are 15,000 messages of 2,500 bytes from
5 senders, at 100 kB/s each. The floor is 80 ms. One run per row; ms.

| loss | transport | votes p50 | p99 | batches p50 | p99 | batches lost |
|--:|---|--:|--:|--:|--:|--:|
| 1% | TCP, BBR | 224 | 497 | 82 | 303 | 0 |
| 1% | TCP, CUBIC | 209 | 525 | 818 | 8,394 | 0 |
| 1% | datagrams, two runs | 84-85 | 108-110 | 82 | 93-101 | 9-12 |
| 3% | TCP, BBR | 345 | 832 | 95 | 431 | 7 |
| 3% | TCP, CUBIC | 351 | over 1% lost | 29,705 | lost | 5,880 |
| 3% | datagrams, two runs | 92 | 106-109 | 81 | 93-106 | 70-85 |

TCP can lose messages when 800 ms of silence replace a session, or when they are still queued 10 s after the run; these were not told apart.

What each level of redundancy gains by itself, in the same setup: rounds of 800 that never completed, and batches of 15,000 that were lost.

| transmissions | rounds at 1% | at 3% | batches at 1% | at 3% |
|---|--:|--:|--:|--:|
| one | 188 | 489 | 473 | 1,212 |
| and parity | 5 | 21 | 9-12 | 70-93 |
| and a third for consensus, on a lossy path | 0 | 1-2 | | |

Datagrams alone are thus worse than TCP. The lost batches were thought harmless, but a block names about 100, so a tenth of the validators miss one in
every slot. That exposed a fetcher which never asked a near peer.

On 45 separate machines, with the mempool's protections too, the p99 was 1,946 ms at 1% loss under CUBIC, and 1,915 with five validators without UDP.

## Bounds

Datagrams have no congestion control, so each path has a token bucket of 1 MB/s and a circuit breaker: above 16% of loss, batches return
to TCP for 3 s. Every packet reports the highest number and the count of lost packets, so this needs no acknowledgement packets.

- **Refusal is reported as loss.** A receiver whose queue is full drops the shard and counts it as lost. The sender then changes to TCP,
  whose backpressure already exists. The same covers a full socket buffer and a flood.
- **Consensus always also sends one datagram**, even where UDP seems blocked. That is the probe, and after a partition it arrives
  before TCP's retransmission timer fires.
- **An outage is not loss.** The first report after a second of silence starts a new sample. Otherwise every healed partition would send batches
  to a TCP connection that is still backing off.
- **The destination is the IP address of the TCP connection.** Following a packet's source address would suit hosts with several addresses, but anyone
  may connect as a peer, and could aim the gossip of all nodes at a third party.

On TCP, priority and expiry apply only to what has not reached the kernel, whose buffers grow to megabytes. `TCP_NOTSENT_LOWAT` keeps
that at 128 KiB. With it, 110 MB/s of batches on loopback cost the sender 0.09 to 0.12 cores, and the receiver 0.06 to 0.10 (three runs).

## Clients on cellular links

Clients keep TCP. A pushed payment is one packet, so nothing behind it reveals its loss, and Linux waits at least 200 ms. Gateways now set
`TCP_RTO_MIN_US`. 200 connections per setting at the same time, one push of 1,200 bytes every 1.5 s on average, a round trip of 80 ± 20 ms and
1% loss; about 9,400 pushes each, in ms:

| minimum timeout | p50 | p99.5 | p99.9 | retransmissions |
|---|--:|--:|--:|--:|
| 200, the default | 48 | 362 | 379 | 207 |
| 50 | 48 | 200 | 273 | 206 |
| 20, chosen | 48 | 168 | 217 | 197 |

The fear was spurious retransmissions; there were no more than with the default. In the prototype's cluster, the option at both ends took the p99
from 2,098 to 2,070 ms. The SDK does not set it, because reqwest does not expose its sockets.
