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

A statement only adds to the evidence of the distances. If the statements are missing, all equal or all different, the distances decide alone. One wrong combination is worse than the guess: the
remote gateway names the local domain while a local one names another. The client cannot tell that from true statements behind a load balancer. It then leaves the late gateway by the next rule.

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
