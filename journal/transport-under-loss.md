# Transport under packet loss: TCP, QUIC, or two copies

## Problem

With 14 of 45 validators down, a quorum needs the message of each of the other 30. At 1% loss, a quarter of all rounds
then lose a packet (1 - 0.99^30, computed), and the round waits for its retransmission. With everybody up, 14 spare
votes hide most losses. The question was whether QUIC recovers faster than TCP.

## Measurement

`benchmarks/transport/run-wide-area.sh 160 1 80`: two network namespaces, 160 ms round trip, 1% loss each way, 30 links
per transport, six 200-byte messages per 750 ms slot, all transports at the same time. Traffic is one-way. TCP is
`tilbury-network` (Linux, BBR); QUIC is quinn 0.11 with its defaults. Three runs of 14,400 messages per transport, on a
busy machine. The floor is 80 ms. Cells are the range over the runs, in ms.

| Transport | one link, p99 | all 30 links, p50 | p90 | p99 |
|---|--:|--:|--:|--:|
| TCP | 245-293 | 146-241 | 392-393 | 496-539 |
| QUIC, one stream | 248-296 | 95-196 | 395 | 451-462 |
| QUIC, a stream per message | 108-111 | 85 | 394-395 | 447-462 |
| TCP, each message on two connections | 91-93 | 84 | 88-91 | 193-245 |

In one run, two of the duplicated variant's 14,400 messages did not arrive. The benchmark drops messages for a link
without a session, so a late first handshake or a replaced session would explain it; the cause was not established.

## What the numbers say

- The guess was that QUIC's independent streams would win. They only spare the messages *behind* a lost one. The lost
  message itself still waits for the next packet or a probe timeout, and then a round trip, so the p90 of a round is
  the same as with TCP.
- Only redundancy removes the round trip. Duplicated QUIC datagrams would presumably do as well as two TCP connections
  and were not measured; they would need a second transport or a user-space one for 27 MB/s of batches.

## Choice

TCP, with duplication behind a switch. The copy travels on the request connection, which is idle outside sync, so it
needs no further socket. The writer numbers consensus messages, and the receiver delivers whichever copy has the next
number; order and at-most-once delivery are unchanged.

The switch is off by default. With 65 processes and 1,500 messages/s each, it raises the CPU time from 0.074-0.091 to
0.112 cores per node (one run), out of a budget of 0.12, and gains nothing on a lossless link. Turning it on per peer
from the kernel's retransmission counter would give both; that needs `TCP_INFO` and was not built.

The switch was later deleted: in a real cluster it cost 70% more bytes for a p99 of 2,858 ms instead of 3,200. See [datagrams.md](datagrams.md).
