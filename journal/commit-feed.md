# Comparing gateways without a round trip

## Problem

Since 0.5.0, a terminal asks each other gateway for a payment's block before it acts. That [took](full-size-harness.md#terminals-as-they-ship) 67 ms at the median and
239 ms at the p99, and the budget above the network's limit is 200 ms. On 80 machines, the step's p99 was 391 to 502 ms: starved gateways ran it into its timeout. The
bridge's p99 reached 4,378 ms behind one such gateway, and these requests were most of a gateway's HTTP work.

## Options

Only the last was built. The costs of the others are calculated.

| option | cost in the normal case | verdict |
|---|---|---|
| Compare after acting | none | It gives up what 0.5.0 detects. |
| Wait for the same proof on the second subscription | a one-way delay, and the skew of finality | It covers one gateway of two, and a late one still costs the timeout. |
| Compare an earlier block in the background | none | It misses a fork that begins at the payment's block, which is the one that a double spender makes. |
| Gateways push the blocks that they have executed | none | A gateway executes rivals too, so that says nothing about its choice. |
| Gateways push the justified block | none | An edge does not know it, and it can be replaced. |
| **Gateways push the header of each committed block** | none | Chosen. |

A commit certificate is a proof of finality under the same assumption, and it exists most of a slot before the child's votes do. So the announcement crosses any ocean before
the payment's proof arrives. Gateways and edges already kept that tip.

**The headers are unsigned.** The client needs a signature only to freeze. A gateway that falsely agrees could also have stayed silent, and one that disagrees gets the request of 0.5.0.
That saves a pairing for each gateway and block. For a bridge's majority, the claim is as good as a proof, because anyone can replay a proof.

**It carries headers, not IDs.** A late gateway is excused only if its newest block is an ancestor of the payment's. With IDs, the gateway of a longer fork could vouch for
that falsely. Headers link by their hashes, whoever has sent them. They cost about 300 bytes per block, against 40.

## The rule

| the other gateway's feed | the client |
|---|---|
| has the payment's block | does not wait |
| ends at an ancestor, was timely, and the block can be in transit | waits for the announcement, for at most a round trip plus 20 ms. The feed has then shown what the answer to a request would have |
| ends at an ancestor, and trails by more, or has missed that deadline in the last 4 s | does not wait |
| has failed, and so has a status request, while another feed stayed open | does not wait. A cross-check asks it anyway |
| anything else: another block, no feed, an old block, or no feed at all has the block | sends the request of 0.5.0, with its limits |

## What changes

Each case needs a fork, and a gateway of the other chain whose *feed has shown only blocks of the client's own chain*. The client then acts first, where 0.5.0 could freeze first. It still freezes
at the next payment or audit, within 7.5 s while an invoice is open.

1. The gateway is known to be late, and obtains its first conflicting block between its latest announcement and the arrival of the request that 0.5.0 would have sent. That window is one round trip.
   It does not exist if the block had a commit certificate a round trip before its proof.
2. The feed's connection has stopped delivering while requests would work. That lasts until its silence is noticed and a status request is answered: 1.5 s and a handshake.
3. Without a cross-check: the gateway was down at its latest probe, and has returned. The next attempt follows within 2 s, or within 8.5 s after timeouts.
4. With a cross-check, 0.5.0 waited up to 5 s for a gateway that was at most two blocks behind, and so froze if its *next* block conflicted. That gateway is now skipped, unless the majority needs
   it. A gateway that was further behind was skipped before too, once its block was proven to be an ancestor. The majority rule is unchanged.

A gateway that has been timely and misses the deadline once is in the state in which 0.5.0's first request found it. 0.5.0 then asked for its status and lower block, and so saw it up to two round trips later.

The comparison is stronger in two ways. It sees a conflicting commit before that gateway serves a proof of it, and it asks a gateway again as soon as its feed agrees at an audit.
Queries, the npm till, the C example and the relayer open no feeds, and are unchanged.

## Mistakes

- **Lateness was first counted in blocks.** With the mock's slots of 25 ms, every distant gateway was late, and a fork that began at the payment passed. It is now a time: the slots between the missing blocks against the round trip.
- **Lateness renewed itself.** A late gateway was not awaited, and each block that was still in transit counted as late again. One run in 15 of a test never returned to the gateway. The wait now continues in the background, and only its expiry renews the mark.
- After an outage of the client's own link, every probe has failed. Without the condition that another feed stayed open, the first payment would have skipped all gateways.

## Costs

A terminal with an open invoice has a connection to each listed gateway, where it had an idle HTTP connection to each other one. Clients of one process share a feed. **So does the fleet**, whose gateways
therefore serve fewer feeds than real ones: 10,000 open invoices with three gateways each are 4,000 messages per second for each of ten gateways (calculated). What a terminal concludes from a feed is its own.

## Result

On four busy cores, five seats and five gateways carried 300/s with the reference delays and the faults of `national-region-failure`. In one run, the time from receipt to release, verification included, had a median of 2 ms and
a p99 of 34. Submit to verified had a p99 of 1,885, and 1,800 for the bridge. The earlier runs of this kind, with ten seats and ten gateways and no fault, had 1,942 and 2,419.
At 20,000/s the median is under 1 ms; [failure-domains.md](failure-domains.md#results) has those runs. Each new test of the SDK failed with its rule removed.

## A test of the harness

`verifies_every_transfer_across_handoffs` asserted that the comparison takes a round trip, to show that the fleet's latency includes it. That is no longer true with direct-child finality, and the assertion failed.
`latency_includes_the_comparison_of_gateways` asserts the same 40 ms with commit certificates, whose announcement cannot precede the proof. Its p99 was 174 to 180 ms in four runs, with a round trip of 200. Nobody else has read this change.
