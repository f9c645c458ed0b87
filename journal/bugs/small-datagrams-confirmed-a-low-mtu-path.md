# Small datagrams confirmed a path that dropped large ones

**Found by** a model tester of the network.

**Symptom.** On IPv4 with an MTU of 1,200 bytes and no fragments, transfers took 10 to 27 s, with no warning. With all UDP blocked they took 1.5 s.

**Cause.** Heartbeats confirmed the path, and the large packets were under 16% of all, so it never counted as congested. Gossip, its repetitions
and fetches all used the size that never arrived. A comment said that no path fragments 1,232 bytes, which holds only for IPv6.

**Fix.** A node sends a probe of the full size and a small query, and the peer answers whether the probe has arrived. Three negative
answers move the path to TCP, and count towards `tilbury_network_udp_blocked`. No timeout is involved, so a slow peer limits no path. The
previous release ignores these shards and never answers, so a path to it behaves as before.

Two designs were rejected on paper. The existing loss reports cannot confirm a probe, because on a busy lossy path every report has some loss.
A probe to each of 44 peers every 500 ms would cost 110 kB/s, so one is sent only at the start, and after a loss that follows a large packet.

**Cost.** One packet per session on a clean path, and up to about 1.3 kB/s per peer on a lossy one. Large messages are still lost for the
second or two that the three probes take.

**Test.** `uses_tcp_while_a_path_drops_large_datagrams`. In the tester's case, the slowest transfer now takes 1.6 s, and all five nodes report the cause.
