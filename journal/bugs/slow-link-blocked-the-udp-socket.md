# One peer's slow link blocked the UDP socket of all peers

**Found by** a model tester of the network.

**Symptom.** An unused gateway was behind a local interface of 512 kbit/s. At another gateway, 7 to 16 of 450 submissions took 3.5 to 5.5 s,
and about 9,000 datagrams expired unsent.

**Cause.** Packets in an interface's queue count towards the socket's send buffer, and the only sender task waited for that buffer.

**Fix.** The sender never waits. A message whose data shards the socket does not accept, for any reason, goes to its peer's own TCP connection.
The refused packet is reported as lost, so a path with many of them becomes congested and its queue drains. The buffer is 512 KiB, for the
burst of a broadcast. A much larger one would only lengthen the slow peer's queue. A socket per peer would need `SO_REUSEPORT` and a fourth descriptor.

**Cost.** While the buffer is full, healthy peers get messages by TCP, where packet loss delays them.

**Test.** `sends_by_tcp_what_the_udp_socket_does_not_accept`. Loopback cannot fill a send buffer, so it makes the send fail in another way. In
the tester's case, which fills it, no submission now takes over 1.9 s.
