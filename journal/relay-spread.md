# Spreading the relays' work

## Problem

On 80 machines at 250,000/s, the busiest validator sent 663 to 747 Mbit/s, and the median 402. A gateway chose among its nearest seats, and one gateway has the payer that sends a quarter.
At 500,000/s that relay would need 1.4 Gbit/s.

A transfer has about 128 bytes for a validator and 102 for a gateway, so all its copies have 8.6 kB. The following figures are calculated from that.

| Mbit/s of upload | 250,000/s | 500,000/s |
|---|--:|--:|
| mean of 45 seats | 380 | 760 |
| mean of 60 validators | 285 | 570 |
| a region with two fifths of the load and 12 validators | 570 | 1,140 |
| **that region, with the limit** | about 550 | about 660 |

## Options

| option | verdict |
|---|---|
| Any validator at random | Even, but most batches would cross an ocean twice. |
| Relays report their load | It needs a message, and trust in it. |
| The existing estimate, from a gateway's own outstanding batches | It reacts only once the link is full, and ignores other gateways. |
| **Count the batches that each relay broadcasts** | Chosen. Every gateway receives them anyway. It skips a relay above both a fixed rate and 1.15 times the mean. |

The fixed rate was 350 Mbit/s at first, which would have sent the busy region's batches abroad at 250,000/s already. A full batch takes 35 ms to leave. In an M/D/1 queue, one more batch
at 55% load adds about 50 ms more waiting than at 25%, and a detour costs about as much. So the rate is 550 Mbit/s.

Standby validators first relayed only from 30,000/s on, and got no hints. They now always do both, because [new relays delayed the first handoff](cold-connections.md). They are recognized by the endpoints
in the final state, because any peer can prove some vote key.

## From admission to the proposer

On loopback at 50,000/s with one seat, submit to slot had a p50 of 388 ms and a p99 of 751, against 375 and 742 with no delay at all. So the accumulation, the flush timer, two verifications and the hints add
9 to 13 ms together. The rest is in the network: [cold connections](cold-connections.md), 6 to 14 ms of TCP's pacing, and up to 35 ms behind the other copies of a broadcast.

A relay therefore writes to the next two proposers first, then to the other seats from the most distant one. That gain is calculated, and needs a real link to show. A direct copy from the gateway to the
proposer was rejected: the voters would then lack the batch for as long as the proposer has gained, and a late vote delays the whole block.

## A lower limit

With [segments](segments.md), parity adds up to a third to a relay's upload, so the rate is now 400 Mbit/s. On 80 machines, the busiest validator then sent 427 Mbit/s in the surge instead of 535, and the median 335 instead of 258.
With 1% loss, they sent 524 and 466. At 500,000/s the limit is 1.15 times the mean either way, and the busiest had sent 682.

The price is a longer detour. A model of the choice (`model_relays.py` in `patches/segments-harness.patch`), without loss and with 14 relays excluded:

| limit, Mbit/s | batches relayed abroad | ms to the proposer: mean; p99 | ms to the 31st seat: mean; p99 |
|--:|--:|--:|--:|
| 400 | 19% | 84; 207 | 137; 226 |
| 480 | 14% | 82; 195 | 133; 219 |
| 550 | 9% | 80; 182 | 128; 197 |

The lower limit was kept because relaying costs CPU time, which validators with four cores lack most. The proposers' copies now also overtake the relay's queue.

## Slow relays

A relay on a starved host is often slow without being late enough for its exclusion, each late relay raises the timeout by 100 ms, and one timely probe readmits it. `patches/relay-delays.patch` adds each relay's own
smoothed excess delay to its estimate. In a model with 12 slow relays of 60 (`model_slow_relays.py`), the time until the slot changed as follows, in ms. The delays are assumed, not measured.

| mean delay of a slow relay | p99 | p99.9 |
|--:|--:|--:|
| none | 880 to 878 | 929 to 927 |
| 100 | 914 to 902 | 1,074 to 1,000 |
| 400 | 958 to 910 | 1,462 to 1,146 |

It is not merged. With it, a simulated recovery on links of 5 Mbit/s paused for 9.5 s. That test then also failed without it, at 5.3 s, for a cause that is now removed, so it deserves another try. The patch's own test has not been run.
