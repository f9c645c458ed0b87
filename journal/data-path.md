# The data path under loss and with sick machines

With 1% of packet loss the released version had a p99 of 2.3 s, and 3.1 to 3.4 s with 14 validators down. One slow relay or gateway
gave 3.5 to 4.7 s. A quorum was healthy throughout, so none of that was necessary.

## What two prototypes found

Both patched the released version, with one switch per remedy. They never ran together or with consensus version 2.

Packet loss: p99 in ms, 45 validators on separate machines, 3,000/s, 1% loss, 14 killed, single runs. It was 3200 with no remedy and 2120 with all.

| remedy | alone | all but it | cost |
|---|--:|--:|---|
| Proposals and signatures as repeated datagrams | 2874 | 2430 | 16 kB/s |
| A missing batch is fetched at once from two near peers | 2794 | 2685 | 13 kB/s |
| A protected copy of each batch for the next proposer | 3016 | 2669 | 5% of a gateway's bytes |
| Small batches as datagrams | 3032 | 2246; 5008 with CUBIC | none |
| Certificates are forwarded to near peers | 2995 | 2112 | 2 kB/s |

Sick machines: p99 in s, one machine, 16 seats of which 2 are sick, 1,000/s. Clean: 1.97 to 2.05.

| condition | released | cause | remedy | result |
|---|---|---|---|---|
| slow fsync, link or CPU | 2.46 to 2.75 | a slow seat keeps its turn | yielding | 1.96 to 2.01 |
| capped bandwidth | 2.46 to 2.56 | the same; it then proposes final batches | settling by ID; bounded requests | 1.99 to 2.04 |
| a relay's capped upload | 4.59 to 4.70 | a batch has one path for 3 s | the echo | 2.03 to 2.22 |
| a gateway's link takes 1 s | 3.60 to 3.67 | clients leave only dead gateways | delivery delay and a second subscription | 1.97 to 2.04 |

What lost there:

- Sending everything twice over TCP: 2858 alone, for 70% more bytes.
- Naming only batches that are 300 ms old: 3149. Naming only those that a quorum holds: 160 ms more when clean, and the sick relay stayed at 4.88 s.
- Three open requests per node in all. That cut a capped node's duplicates from 90 MB to 1, but one Byzantine seat can fill the window. The limit is now per block.
- Hedging payers alone (2.84 s) or a second subscription alone (2.96 s).

## Each mechanism's own gain with version 2

The simulator, 15 seats, 1,000/s, 38 s, three seeds; p99 in ms. Each row switches one thing off. It models no congestion control. At
the time it sent two or three copies of a protected message, where the transport has parity and then a copy.

| switched off | condition | with | without |
|---|---|--:|--:|
| datagrams | 1% loss, 4 dead; 3% loss | 1980; 1895 | 3051; 2328 |
| the request to a near peer | 1% loss, 4 dead | 1980 | 2015 |
| the same, before the transport has noticed the loss | | 2128 | 2753 |
| the protected copy for proposers | 1% loss, 4 dead; 3% loss | 1980; 1895 | 1966; 1897 |
| the same, before the transport has noticed the loss | | 2128; 1909 | 2364; 2433 |
| the relay's echo | a capped relay | 1888 | 4296 |
| the delivery delay | a gateway's link takes 1 s | 1894 | 2820; 3621 without the second subscription too |
| forwarding | batches reach only proposers | 1889 | 10,581 |
| an expiry of 1.5 s instead of 5 s for batches | capped links | 1947 | 1947 |

The protected copy gains nothing once a link has parity on every batch. It stays, because a link counts as clean after 60 s without loss,
which is the normal state of a link that loses a packet now and then. The short expiry showed no gain, since the cap of 5 Mbit/s is
about the load and builds no queue. It stays as a constant: a batch that old has been named by a block.

## The near peer was not asked

On 45 machines, with 1% loss and 14 killed, the p99 was 2328 ms, where the simulator gave 1980. In nearly every slot one to four validators
acked a round trip to the proposer late. The fetcher asked one peer that names the block and the nearest one that does not, but
consensus lists *every* peer, in its order of preference. So the second request went to a random peer. The fetcher's tests
listed one holder, and the simulator loses too few batches to show it. The row above for the near peer thus measures a random one.

The second request now goes to the nearest seat, whether or not it is listed. An empty answer from it starts the next attempt, which
used to wait for the distant holder's answer too.

## Relays with full uploads

The echo's fixed timeout of 100 ms suits an idle relay. At 500,000 transfers/s, a batch of 2,048 for 60 peers is 23 MB, or 190 ms at
1 Gbit/s. Every echo is then late, every batch gets a second copy, and the links collapse. That arithmetic led to the scenario `narrow-links`:
15 seats, 150 Mbit/s, and 30,000 transfers/s from three regions. One seed; each row switches one remedy off.

| switched off | p99, ms | MB sent | batches requested |
|---|--:|--:|--:|
| nothing | 1985 | 2,079 | 10 |
| all four | P4 fails after 14 s | | |
| a timeout of four times the usual echo | 16,833, and 73% of slots | 13,174 | 324,660 |
| the relay with the earliest expected end, instead of a random near one | 3238 | 2,232 | 11,112 |
| batches of at most 512 | 2110 | 2,151 | 348 |
| relays for small batches too, above 4,000/s | 1989 | 2,084 | 1,876 |

## An end marker that overtakes its response

Over datagrams, the small marker at the end of a response passes the large batches, which use TCP. The fetcher would then ask again
after 10 ms, and download everything twice. Merging the marker into the last batch has the same fault when that batch is small. One
message for the whole response hides its progress for up to 8 MiB. So the marker counts the batches.

## A peer whose batches reach only the proposer

Every voter then fetches from the proposer, so distant ones accept the block after the backup's turn. The estimate was a p99 of 2.8 s.
The simulator gave 10.6 s, with fallback rounds. The likely cause, which was not traced: when the backup wins, only two nodes have the batch, and it waits for its gateway's repetition.

| option | why not |
|---|---|
| Proposers forward every batch | 44 times the load from one node in one slot |
| A proposer asks near peers whether they hold a batch | the peer adds those few recipients |
| Each proposer learns from its own requests | 45 late slots for each identity |
| Report the origin to all, and name its batches a slot later | one Byzantine seat could delay any honest gateway by a slot |
| **Report the origin to all, and forward its batches ahead of the proposal** | chosen: a false report costs at most 256 KiB per seat and block, and delays nothing |

A peer that pays for more than about 1,400 transfers per slot exceeds that limit, and still delays those blocks.

## The next proposer never verified on arrival

Consensus leaves a node's own slots out of its forecast, and the mempool looked for its own key there. The unit tests supplied that
key, so both sides passed. The mempool now takes a gap in the forecast as its own slot. The gain was not measured by itself; at 3,000/s it is
at most one group of 512 signatures.
