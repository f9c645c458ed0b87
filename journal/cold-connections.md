# Cold connections

## Problem

On 80 machines, the first blocks after a step to 250,000/s and after the first handoff were up to 500 ms late. The proposals were on time, but distant voters lacked batches for 200 to 900 ms.
At a handoff whose new seats had relayed before, nothing was late ([full-size-parts.md](full-size-parts.md)). [capacity-control.md](capacity-control.md) had met the same cause, and had made proposals grow slowly.

## Method

`patches/cold-connections-harness.patch` runs 8 pairs of `tilbury-network` through a TUN device that delays and drops packets, so the kernel's TCP is real (Linux 7.3, BBR). Each pair sends 10 kB five times
per second, and then 65 kB eight times per second at random times, which is one relay's load at 250,000/s. The figures are ms beyond the one-way delay, as the range of three runs.

| round trip; MTU; loss | first 3 s after the step: p50 | p90 | p99 | later: p50 | p99 |
|---|--:|--:|--:|--:|--:|
| 300 ms; 1,500; none | 291 to 293 | 870 to 876 | 1,085 to 1,089 | 13 to 14 | 49 to 204 |
| with padding | **14** | **22 to 24** | 33 to 210 | 14 | 32 to 284 |
| 300 ms; 60,000; none | 128 to 302 | 773 to 863 | 1,097 to 1,242 | 6 | 16 to 85 |
| with padding | **8** | **9 to 11** | 16 to 63 | 6 | 13 to 76 |
| 150 ms; 1,500; none | 18 to 19 | 299 to 300 | 470 to 478 | 11 | 27 to 40 |
| with padding | **13** | **20 to 22** | 30 to 32 | 12 | 24 to 27 |
| 300 ms; 1,500; 1% | 873 to 962 | 1,373 to 1,404 | 1,628 to 1,673 | 306 to 307 | 1,047 to 1,250 |
| with padding | 255 to 301 | 519 to 541 | 661 to 816 | 308 to 311 | 972 to 4,993 |

Small batches travel as datagrams, so at a low load the bulk connection carries nothing and never grows.

## Options

| option | verdict |
|---|---|
| Standby validators relay at every load | Done, so that a handoff changes no relay. It does nothing for a step. |
| `SO_RCVBUF` | Not tried. Linux caps it at `rmem_max` and then stops tuning it, which would harm a host with default settings. It would not raise the congestion window. |
| CUBIC | In a script with plain sockets, the step had a p90 of 399 ms, against 325 with BBR. |
| One burst of 1.5 MB per session | The script had a p90 of 12 ms. But a link of 20 Mbit/s redials its sessions, and 69 bursts would then fill it for 40 s. |
| **Doubling steps, each acknowledged, until one is late** | Chosen. It sends at most 4 MB per second of round trip, 1.2 MB at 300 ms, and a full link ends it. |

BBR does not lower its estimate for samples that the application has limited, so one warm-up should last. The longest idle time measured was about 10 s.
A session whose warm-up ends early is not tried again, and is as cold as before.

## What is left

**Loss.** With 1% loss and an MTU of 1,500, a third of the large batches lose a packet, and most others wait behind one. The same bytes in batches of 30 kB travel as datagrams with parity. One run each, at 300 ms:

| one relay's load | 65 kB over TCP: p50; p90; p99 | 30 kB as datagrams |
|---|--:|--:|
| 100,000/s | 324; 716; 1,313 | 2; 3; 5 |
| 250,000/s | 336; 1,078; 3,256 | 2; 3; 11, and 0.1% lost |

So a gateway should limit its batches to about 230 signatures while its paths are lossy. That is not built, because one path cannot show its risks. A broadcast would be 2,300 packets, five times the UDP send buffer.
The network thread would handle about 70,000 packets per second beside the votes, and nothing but a fixed rate would control congestion.

**Rare delays of one round trip** remain in the p99 without loss. They are probably BBR's periodic probe of the round trip, which cuts the window to four packets.

[Segments](segments.md) have since replaced both the padding and the plan of smaller batches.
