# Batches under packet loss

## Problem

On 80 machines, 1% loss raised the surge's p99 from 2,107 to 2,938 ms, and a block was executed 527 ms after its slot instead of 137 ([full-size-delivery.md](full-size-delivery.md)).
Batches above 32 KiB used TCP, where a lost packet costs a round trip for every batch behind it. [One path](cold-connections.md) had shown that datagrams avoid that, but not what a whole broadcast does.

## Method

`patches/segments-harness.patch` puts 70 processes into their own network namespaces. A switch in user space joins them with the reference delays, random loss, and links of 1 Gbit/s with a queue of 50 ms.
The kernel's TCP (BBR) and UDP are real. One host has the traffic of a relay at 250,000/s: it broadcasts batches of 62 kB to 69 peers, and receives 500 per second. All hosts send votes.

The figures are ms beyond the one-way delay, as p50/p90/p99. *Out* includes the 35 ms that a broadcast needs on the link. All processes shared four cores of a busy machine,
so the rows with an MTU of 1,500 also show a lack of CPU time. Each row is one run, unless it has several figures.

## Options, at 1% loss

| option | MTU | in | out | lost | verdict |
|---|--:|--:|--:|--:|---|
| TCP, warmed up with padding, 12 broadcasts/s | 9,000 | 14/202/727 | 38/272/605 | 0.1% | |
| | 1,500 | 282/779/1,987 | 1,780/3,576/6,157 | 33% | |
| Six TCP connections, of which any four restore a batch; 8/s | 9,000 | 15/82/186 | 55/278/521 | 0 | 50% more bytes at all times, and each loss still blocks a stripe for a round trip. |
| | 1,500 | 313/1,213/3,752 | 1,852/6,300/9,570 | 63% | |
| Half-size batches as the existing shards; 16/s | 9,000 | 28/217/541 | 25/148/384 | 5% | A system call per 1,168 bytes took 0.30 cores. The shared socket overflowed, and 8% of the inbound votes were lost. |
| **Segments**, 12/s | 9,000 | 1/3/15 | 37/84/122 | 0 | Chosen. |
| | 1,500 | 2/7/21 | 34/74/239 | 0 | |
| Segments with the 208 KiB buffers of older kernels; 8/s | 9,000 | 2/5/20 | 29/59/92 | 0 | 32 sockets replace the large buffers. |
| | 1,500 | 2/8/32 | 27/57/264 | 0 | |
| One copy per region, which a validator there passes on | | | | | Not built. A starved forwarder would delay a whole region, and two would double the bytes. |
| QUIC | | | | | Not built. Its streams still retransmit, and its datagrams [cost twice the CPU time](datagrams.md). |

Without loss, at an MTU of 9,000, TCP had 13/27/152 and 35/89/445, and segments 1/4/12 and 27/58/89. The outbound votes' p90 fell from 28 to 8 ms, because the pacer keeps the link's queue short.
Segments have no slow start, so the padding of new connections is deleted.

The rows "Segments" and the figures without loss are of the first version, with ChaCha20. None of these runs was repeated.

## On 80 machines

These are single runs of 77bb8476, with an MTU of 9,000, on hosts that withheld far more CPU time than before: up to 2.4 of a validator's 4 cores, and 4.8 of a gateway's 8. They include that day's other changes.

| 1% loss | before | segments |
|---|--:|--:|
| 40,000/s: p99 | 2,027 | **1,976** |
| surge: half and 90% of the seats have acked | 391; 592 | **147; 293** |
| surge: final at half of the gateways | 1,497 | **1,099** |
| surge: p50; p99 | 2,192; 2,938 | 1,851; **2,875** |
| a validator's received Mbit/s in the surge | 263 | 333 |

**The surge's target of 2,200 is missed.** The same hosts had 2,568 without loss, with 100 million accounts. What remains is before the slot: that stage has a p99 of 1,530, against 957 on quiet hosts without loss.
The traces do not say whose batches were late. One gateway lacked 60% of its cores, and [slow relays](relay-spread.md#slow-relays) probably add to it.

Without loss, a validator's machine received 249 Mbit/s at 239,000/s, which is 130 bytes per transfer with the votes and all headers. The network, decoder and driver threads took 0.53 cores on Zen 4, against 0.56 on Zen 5
before, and 0.30 at 40,000/s. So their CPU time did not rise, and the goal of cutting it is missed.

## Decisions

| question | choice | reason |
|---|---|---|
| Packet size | TCP's maximum segment size | It needs no probe, and follows clamping and ICMP. A black hole ends as congestion. |
| Parity | For a failure rate of 1 in 2,000 at the measured loss | None without loss. It is 9% at an MTU of 1,500 and 29% at 9,000. Smaller segments would halve that, but a virtual network's cost is per packet. |
| Bursts of loss | They add no parity | They come from a full queue. |
| What parity misses | TCP sends it, after a receipt | No retransmission protocol of our own, and a message is as reliable as before. |
| Receive buffers | Further sockets on the port, selected by a classic BPF program | It needs no privilege. A connected socket per peer would cost a system call per peer and wakeup. |
| Cipher | AES-128-GCM, with a key per 2^22 packets | ChaCha20-Poly1305 was 27% of the thread's profile. |
| Decoder | The library's, with a direct error locator | Its transform over the whole field was 10% of the profile with only 7% of the batches decoded, and any peer could have caused it with 1 kB. |
| Pace | A fixed 1 Gbit/s | That is the documented link. A slower one falls back to TCP, and a faster one loses 30 ms on the nearest peers. |

These two were not measured alone. With both changed, the relay's CPU time at 1% loss was 0.14 cores at 8 broadcasts/s. Before, it was 0.22 at 12/s.

## Full links

Segments do not adapt their rate, so congestion hands a path to TCP. In the harness, that is no worse than TCP alone: with the relay's link capped at 20 Mbit/s for 5 s, the outbound batches had a p99 of 5.2 s against 4.1 and 6.9,
at two loads. On a link of 300 Mbit/s with a queue of 20 ms, both are poor, with a p50 of 400 ms at 68% of the link. A pace that follows the link would gain most there. It is not built.

**The first version collapsed a chain on links of 10 Mbit/s**, in three of three runs of a 15 s surge. Each path decided alone. The remaining ones overtook the others' TCP backlog, so a gateway got timely echoes, and its delivery limit never closed.
Seven seats, longest gap in finality, with a limit of 5 s:

| change | gaps, s |
|---|---|
| each path alone | 4.5 to 7.8, and no recovery |
| half of the paths suspend all; bursts count like delay; gateways get their copies last | 11.9; 2.3; 3.2 |
| and the suspension lasts while TCP has a backlog | 2.9; 2.2; 1.6; 1.7; 1.5 |
| and only segments are reordered | 3.3; 2.5; 1.9; 2.1 |

With the gateways last in the mempool's own order, a simulated recovery on 5 Mbit/s took 5.3 s. Connections send in parallel, so that order now exists only in the segments' queue.

**The recovery from a stall on those links is still marginal.** The suspensions expire during the stall, so the catch-up starts as a burst that the link drops. Every run recovered, but some paused for longer than the limit.
These runs shared four cores, and the builds also differ by other changes, except for the last two rows:

| build | longest gap after a stall of 30 s, s |
|---|---|
| before segments (fde5dee2) | 3.4; 4.0; 4.8; one more under 5 |
| segments | 8.4; 2.1; 5.7; 3.5; 4.1; 5.1; 3.8; 5.2; one more failure |
| and a response beyond 160 kB uses TCP, and overdue receipts count as a full link | 2.8; 3.5; 3.4; 5.3; 1.4; 2.6; 3.5 |
| that build with segments switched off | 4.0; 3.2 |

The third row is merged. Its two changes were not measured apart, nor on separate machines, and the surge on these links was not repeated with them.

## What lost

- **Sleeping between packets**, so that a batch wakes the thread once. A sleep of 2 ms cut the context switches from 2,500 to 1,450 per second, and the CPU time stayed at 0.10 to 0.12 cores. So did one of 1 ms, and one only while a message is incomplete.
- **Moving the largest payee's hashing ahead of finality** was not built. A gateway has 900 ms between execution and finality, so its push path is not what delays that payee by 190 ms at the median. The client's profile is flat, and hashing and decoding are about a fifth of it.

## What stands in the way

- The decoder threads are half of a validator's 2.2 µs. Their largest parts are the short paths' cache misses (0.17 µs), and SHA-256 for the digest and the IDs (0.18).
- The simulator still models batches above 32 KiB as TCP, which is the worse case under loss, and does not model the dropped burst on a full link.
- A lost batch waits for an idle TCP connection, which needs up to three round trips at an MTU of 1,500. That is the p99.9 of about 1 s in the harness.
