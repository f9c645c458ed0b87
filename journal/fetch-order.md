# The finality gap when a proposer's region loses its bandwidth

## Problem

When a region's links were capped, finality paused for up to 2 s in some runs. On 80 machines at 100,000/s, the cap began 500 ms before the slot of a seat in Virginia. Its proposal left on time. The acks, in ms from the slot:

| Singapore | Mumbai | London | São Paulo | the rest of Virginia |
|--:|--:|--:|--:|--:|
| 174 to 199 | 279 to 314 | 431 to 515, one at 1,078 | 962 to 976, one at 668 | none |

The quorum needed São Paulo, whose seats had acked the backup's block at 653. So the round decided nothing, and the parent was final at 1,975 instead of 970.

A relay serves the proposers first, and then the most distant seats. So the capped relays had reached the proposer and Singapore, and the others had to fetch. That part is inferred from the order of the acks, because requests are not traced.
From São Paulo, the nearest peers after its own region are Virginia's. Those occupied all three open requests of the block, for 915 ms at a time.

## Options

| option | verdict |
|---|---|
| Name only batches that others are known to hold | Every transfer would wait one more round trip |
| Reserve one request for seats that have acked | Not built. Their acks arrive late, so I calculate 680 ms |
| More open requests | On full links, that multiplies the traffic |
| **After the own region, ask the other regions in turn** | Chosen. Nothing changes while a near peer has the batch, as after a lost packet |

With those round trips, a silent Virginia and no help from acks, the fetcher alone obtains the batch after 450 ms instead of 5,415.

## What is not shown

The simulator did not reproduce the gap: in 16 seeds with 15 seats and such a cap, the longest pause was 859 ms with either order, because the gateways' second relays arrived in time. The change has not run at full size.
A capped proposer can still lose to its backup, which costs the rank delay of 325 ms and an execution.
