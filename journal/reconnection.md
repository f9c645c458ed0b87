# Reconnecting after a partition

## Problem

Finality must resume within 3 s of a quorum being connected again. TCP doubles its retransmission timeout during a
partition, so an old connection can stay silent for as long again after it heals. The kernel repeats a SYN after 1 s.

## Design

After 800 ms of silence a node dials a replacement session and keeps the old one, so a false alarm under load costs three
sockets and no messages. The dial opens new sockets every 250 ms.

## Measurements

`benchmarks/transport/run-wide-area.sh ROUND_TRIP 0 26 PARTITION`. Each cell is the longest gap between rounds that
arrived on all 30 links, minus the partition's length, in seconds. It includes up to 0.25 s between messages. The first
version has one run and the others two, each with two sets of links. Only the senders can dial in this benchmark.

| Partition, round trip | First version | Final | QUIC, without reconnecting |
|---|--:|--:|--:|
| 7.1 s, 2 ms | 0.5 | 0.5 | 1.0-2.2 |
| 7.1 s, 160 ms | 1.4 | 1.1 | 2.0-2.3 |
| 7.1 s, 324 ms | 1.7-1.8 | 1.4-1.5 | 1.7 |
| 1.5 s, 2 ms | 0.1 | 0.4-1.75 | 0.3-0.4 |
| 1.5 s, 160 ms | 0.5-1.25 | 0.5-0.6 | 0.6 |
| 1.5 s, 324 ms | 1.7-1.9 | 0.6-0.8 | 0.6-0.8 |

- The first version probed with one socket before opening the other two. Opening all three at once saves a round trip
  (the 7.1 s rows). A TCP handshake, a TLS handshake and the offer remain, so the aim of 0.5 s holds only on short links.
- The first version closed a silent session after 2 s, just before TCP would have recovered from a 1.5 s partition on a
  long link. The timeout is now 3 s (the 1.5 s rows). A 2.6 s partition costs 0.4, 1.4 and 1.5 s.
- The 1.75 s appeared in two of four sets of links. It matches TCP's retransmission at about 3 s. The probable cause is
  that the dialer hears its peer again while its own direction is still backed off, and so keeps the session. In a full
  mesh the other end would dial; that was not measured.

## CPU time of a reconnection

With 65 nodes on one machine, a quorum was connected only about 1 s after a partition healed, although loopback handshakes have no
delay. The guesses were the dial timers and the pairings of the vote key proofs. A profile of the 1.5 s after the heal showed
neither: the network threads used 22 core-seconds, and more than 13 of those were P-384 arithmetic. It is the first key exchange
group of rustls's `ring` provider, and about 950 pairs of nodes each open three connections, often from both ends.

Peers now offer only X25519, which took about 1 core-second in the same window. Older nodes support that group too; a mixed network
was not run. The drivers used 3 to 5 core-seconds, mostly for BLS, so the proofs are still checked one by one.

| time from the heal, at the median node, in three restarts of everyone during a partition | P-384 | X25519 |
|---|--:|--:|
| caught up | 1.29 to 1.36 s | 0.75 to 0.83 s |
| a quorum is reachable | 1.58 to 1.63 s | 0.86 to 0.95 s |

The second column also has the changes of [backlog-recovery.md](backlog-recovery.md), which keep the batches of the backlog out of
this period. What remains is at most 100 ms until the next dial, and the wide-area round trips of [the wait at start](start-up-wait.md).

## Duplicate sessions

- "The newest connection wins" makes two processes with one key replace each other forever. A random process ID tells
  them apart, and a responsive session is never replaced by another process. A crashed process's sockets are closed by
  the kernel, and after a power loss the old session is silent, so a real restart is not held up for more than 800 ms.
- "Of simultaneous offers, the greater key's wins" was not enough. On two overloaded cores, 2 of 6 test runs had extra
  sessions: the losing offer can be processed after the winning dial has completed, and then looked like a redial. An
  offer now names the session that it replaces; 24 of 24 runs passed.
