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
