# Two failure domains

## Problem

While Virginia's links were capped at full size, the chain was healthy and the p99 was 7.4 s. The largest payee had both connections there. It had chosen the second one before any distance was
known, and a busy terminal never chose again. One machine showed a p99 of 2,848, 3,166 and 3,232 ms with `national-region-failure --gateways 10 --duration-s 45 --accounts 500000`.

## Who knows the domain

| option | verdict |
|---|---|
| Handshake times alone, as before | A load balancer in front, or two regions at one distance, defeats them. A handshake on a pooled connection also looked nearer than it was. |
| A region beside each URL of the client | It is exact, but deployed terminals have none, and every client's owner must keep it current. |
| **A header in each of the server's answers** | Chosen. It needs no new message, and payers see it too. |

A statement only adds to the evidence of the distances. If the statements are missing, all equal or all different, the distances decide alone.

At first a statement outranked a distance. One wrong combination was then worse than 0.5.0's guess: the remote gateway names the local domain while a local one names another. Now the distance comes first, and a statement orders
only gateways that it leaves equal. So the class of distance is always the one that 0.5.0 chose. The price is one true combination: a gateway of the same domain behind a distant load balancer is preferred to a local one of another domain,
as it was in 0.5.0. The client leaves it by the next rule if it is late.

## Moving

The active connection ranks the gateways once a second: not the standing one's; not late or failed; another domain; the preferred one; the nearest. The [commit feeds](commit-feed.md) show lateness
without a payment, and measure every distance. A late gateway is avoided for 4 s, and a failed one for the delay of a failback, so a gateway with a healthy feed cannot attract a terminal that it has lied to.

Lateness is judged by unverified heights, so a gateway can make the others look late. It gains only the active connection, as a short handshake did before. The standing connection and a subscription with a single
connection never move for a claim. The old connection closes before the new one opens, because the standing one delivers meanwhile.

## Payers

Copies went to the nearest timely gateway, which was the other one of the same region. They now go to another domain. That left transfers from the first second of each cap that took 3 to 9 s.

- The node published its delivery delay every 500 ms, and at changes of its status. The client assumed an age of 200 ms, so the first delayed transfers got no copy. It is now published every 20 ms, and the window is 600 ms.
- A large sender diverted to any timely gateway, also from Virginia to Singapore. It now uses the nearer half.
- A batch whose relay was late tried up to two more relays of the same region, and then waited three slots. The retry now goes to another region.

Probing the seats every 100 ms instead of 250 was written and not kept. The replies have a higher priority than batches, so they do not show a capped relay. It was not measured.

## Results

The command above, on 32 quiet cores. The rows include other changes of the same hours, and the changes within a row were not measured alone.

| build | p99 of three runs, ms | p99.9 | p99 from receipt to release |
|---|--:|--:|--:|
| 0.5.0, with a fleet that compared nothing | 2,848; 3,166; 3,232 | | |
| feeds, domains and moves | 2,728; 2,208; 2,765 | 3,147; 5,251; 3,558 | 86; 98; 78 |
| and the first two changes for payers | 2,397; 2,251; 2,230 | 2,592; 2,558; 2,515 | 207; 85; 52 |
| and the retry in another region, with new flow control and earlier announcements | 2,178; 2,158; 2,965 | 2,514; 2,464; 3,253 | 80; 95; 113 |

**The target of 2,200 is met in two runs of three, and the rest is before finality.** Transfers without a terminal, which end at a gateway's finality, had 2,107, 2,130 and 2,747 in the last row.

- In each run of the third row, which was traced, one proposer's cap began just before its slot. The backup built the block 350 ms late, so the previous block was final after 1,470 to 1,630 ms instead of 950. One block is 1.7% of the run.
  Each of the three runs above 2,700 had a gap of 1.7 to 2.0 s in the whole chain's finality, whose cause is not traced.
- The two seconds around the start of each cap have a p99 of 2.2 to 3.3 s, because a payer learns of the delay after about 350 ms.

**Failover.** 99% of the terminals that lost a connection were current within 0.27 to 0.29 s in five runs, within 4.5 s in one, and within 4.9 s in each of the last three. The median was at most 0.32 s. That figure counts from the latest fault of any kind, so it probably includes
the time until a capped gateway closed its connections. With 2,200 terminals behind five edges on four busy cores, the p99 after the death of an edge was 1.46 s, in one run.

## The failover at full size

The report had a p99 of 6,874 ms at 20,000/s, and of 7,264 at 100,000/s, with a median of 5,475. The second run's results have the time at which each terminal was current again. Virginia's links were capped from 33 s, and its nodes were killed at 40 s.

| terminals that became current | count | the report counts from | so it shows |
|---|--:|---|--:|
| from 8.5 to 12 s, and from 25.5 to 26.5 s | 726 | the first and the second cap | 3.5 to 7.5 s |
| from 36.5 to 40 s | 3,067 | the third cap | 3.5 to 7 s |
| from 40 to 42 s | 2,592 | the kill | 0 to 2 s |
| from 42 to 43.5 s | 7 | the kill | 2 to 3.5 s |

**Every figure above 3.5 s belongs to a gateway that was alive.** One gateway had caught up at 34.1 s, and found itself behind again at 36.6. It then closes a subscription at that one's next heartbeat, over a link of 20 Mbit/s. A terminal that expects a payment has left it by then,
and an idle one has a heartbeat every 40 s. So the target for a dead gateway is met, and the report should count the two kinds separately. The run at 20,000/s was not traced; its maximum of 6,989 is the 7 s from the cap to the kill.

**The largest payee's p99 of 4,502 was a real fault.** From 36 to 42 s it received 25,000 to 30,000 receipts per second from London, of the 40,000 that it was paid, while that gateway's other subscribers waited under 60 ms. Its connection was then presumably new, after
a return to the gateway that had briefly caught up, and so read a backlog. A backlog was read one page of 256 receipts at a time, and each read passes three threads: 8.5 ms per page gives that rate. The cause is inferred from the arrival times, since no trace has the reads.
Up to eight pages are now read at once. The first version joined them into one write, and `unread_backlogs_stay_within_the_shared_limit` failed, because a slow client then held eight pages. Now the pages that were read ahead are dropped as soon as a write must wait.

A client on loopback read a backlog of single proofs from a gateway at 20,000/s, on four busy cores. In two alternating clusters with five reads each, it got 70 to 89 MB/s before and 123 to 212 after. The later build has other changes too.
