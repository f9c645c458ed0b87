# Datagrams hid dead TCP connections

**Found by** a model tester of the network.

**Symptom.** A firewall dropped one node's established TCP connections, and let UDP and new connections pass. The node finalized nothing
for 15 to 18 s. With one of four seats down, neither did the chain. Dropping its datagrams too, a worse fault, cost 0.8 s.

**Cause.** Every datagram counted as a receipt on the consensus connection, the only one whose silence started a redial. Large batches and
sync need the other two, which time out after 20 s. A dead consensus connection alone had no timeout at all.

**Fix.** Datagrams now show only that the peer's process is alive, which still decides between two processes with one key. Each
connection is judged by itself, and a stalled one starts the existing redial, which is abandoned if it recovers:

- `TCP_INFO` shows two consecutive timeouts, and no acknowledgement for 800 ms. This scales with the round trip, and the peer's kernel
  acknowledges even when its process has no CPU time.
- A heartbeat or pong is 2 s overdue. This covers a proxy that acknowledges and does not forward. The idle consensus connection gets a ping
  each second, and not a heartbeat, because the previous release answers pings and sends nothing else there for 5 s.

`TCP_USER_TIMEOUT` was not used: it also closes a connection whose receive window is full, which is our backpressure. A replacement is exempt
for 10 s, so that a bad path is not redialed every second before TCP can adapt.

**Cost.** About one ping and pong per peer and second, and three `getsockopt` calls per peer every 100 ms. A second loss of state within 10 s
waits for the rest of that time. A proxy that stalls only the bulk or sync connection is noticed after up to 7 s.

**Tests.** `replaces_a_session_whose_connection_drops_packets` and `replaces_a_session_whose_pings_are_acknowledged_and_not_answered`. A socket
filter drops packets in the kernel without privileges. In the tester's case, the longest stall is now 0.9 s.
