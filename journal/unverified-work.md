# Work that nobody has paid for

## Invalid signatures

An invalid transaction needs no key and no funds. In 0.5.0, it cost a gateway 60 to 70 µs against about 10 for a valid one, and counted as backlog until it was verified. 200,000 per second cut the goodput from
20,803 to 4,294 and 3,264 per second, with a p99 of 7 to 8 s.

An address is the only identity of such a client, and it can be an edge or a NAT. An edge also merges its clients' submissions, so a gateway cannot separate them at all.

| option | result |
|---|---|
| A verification queue and a budget per address, in the mempool | It punishes everyone behind an edge, and does nothing at the edge. |
| A budget per connection | A new connection costs less than one invalid submission. |
| Refuse the rest of a submission at its first invalid signature | One damaged transaction would delay a bank's 2,047 others. The limit is 8. |
| Verify a random sample of each submission first | About six invalid ones per submission pass, whatever its size (calculated). |
| Screen the first submission of every connection | It doubles the verification when a step in the load opens connections, and precedes the cheap refusal of senders without an account. |
| **Screen an address after an invalid signature, except connections that have earned credit** | It is in the server that gateways and edges share, so an edge forwards no forgeries of a known offender. |

The screen verifies groups of 1, 2, 4 and so on, so a submission of nothing but forgeries costs eight single checks. The first version let the limit of 8 cut off other clients in an edge's merged request, which an existing
test showed. The edge now submits those again alone.

On a quiet machine, with two gateways of two cores, the builds alternated. *Before* is 1f9c8c66, which already stops at a submission's eighth invalid signature.

| 200,000 forgeries/s | before | after |
|---|---|---|
| beside 20,500 valid transfers/s: goodput | 14,971, 14,432, 13,537 | 20,511, 20,522, 20,524 |
| the same: a gateway's cores | 2.00, 2.00, 2.00 | 0.62, 0.63, 0.61 |
| in one account's name: a gateway's cores | 1.57, 1.50, 1.56 | 0.42, 0.46, 0.41 |

In the last row, neither build refused that account's own transfers. The limit of 8 had already shortened the queue enough at this rate.

A client can still earn credit with known transactions and spend it on forgeries, one for one, and each new address has one unscreened round. Both cost the gateway about twice as much as valid traffic.

## Look-ups

24 requests per second with 8,192 unknown IDs each saturated a gateway's look-up threads, and the p99 of a single query rose from 10 ms to 411 and 1,033 ms. An ID cost 7 µs on a young chain and 15 µs on an older one.

Charging `max_requests_per_second` per ID was rejected. It would allow six full look-ups per second, which is less than a bank needs, and it would refuse the single queries of everyone at that address. Every read queue now
shares its threads' measured time among flows. A flow is an address or customer with a size class. The p99 of a single query fell from 570, 557 and 676 ms to 13, 11 and 12 ms.

## An edge's accepted transfers

When one gateway died in an overload, an edge lost 10,709 of 198,187 accepted transfers. It repeated a transaction once, and counted a reply with `overloaded` refusals as a success. It never monitored what a second gateway had accepted,
and beyond its memory limit it monitored nothing. It now keeps each transaction until a final block has it or is later than its expiry, and refuses what it cannot keep.

Ending the repetition at a permanent refusal was rejected, because one gateway can lie and a freeze can end. Believing `queued` was rejected in general, because a gateway that discards a transaction can say so too.
It counts only from a gateway that is refusing others, and for 12 further blocks.
