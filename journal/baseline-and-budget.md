# The baseline, the budget, and where the time went

## Baseline

Tag `baseline`, commit b26b23b. It already has backup proposers and commit votes.
`tilbury bench --network benchmarks/scenarios/reference-network.json --terminals 6000`, one run of 510 s on a 32-core
machine that also ran builds:

| p50 / p99 / p99.9 | verified | unresolved | lag | slots | handoffs | per validator |
|---|--:|--:|--:|--:|---|---|
| 1,627 / 2,078 / 2,171 ms | 1,527,916 | 0 | 2 | 100% | 3, with 45 swaps and no lost slot | 0.224 cores, 300 MiB |

The other 3,109 transfers were planned overdrafts. The fault scenarios were first run on later commits.

## Budget

Per transfer and validator: 190 bytes in and to disk, one signature (5 to 13 µs), about 1 µs of execution and 3 µs of state
hashing. Per block: three synced writes before votes (the block, the vote's watermark, the commit's), one at finality, and
about five pairings. At 3,000/s that is 0.05 cores; the rest of the measured cost is about 1,000 small messages a second.

Per stage at p50, in ms, on separate machines before the clocks were synchronized:

| stage | floor | measured | the difference |
|---|--:|--:|---|
| submit to the slot's start | about 450 | 468 | batching, the client's hop, clock skew |
| slot start to justified at a gateway | 283 | 299 + 3 | building 5, four pairings, two fsyncs, three timer roundings of the injected delay |
| the child's slot | 750 | 751 | |
| push and verification | 1 | 40 | the simulated fleet: 1,300 pairings arrive at once on 32 cores |

## The largest gap was not in the nodes

The stage from final to received was 88 ms at p50. Three guesses were wrong:

1. *The fleet's pairings.* Its own probe showed 1 ms of queueing, and six times as many fleet machines made it 120 ms.
2. *The tunnels between the test machines.* They did queue at connection time, but one machine showed 78 ms too.
3. *The gateway's push path.* Its histogram was below 1 ms.

That histogram also showed one gateway with 386 pushes and another with 2,120. Terminals had connected while their own
gateway was still starting, had failed over to another continent, and never came back. Real terminals would do the same
after every gateway restart. The SDK now returns to its preferred gateway, and the fleet waits for the gateways before it
connects. The stage fell to 38 ms, and p99 from 2,078 to 2,003 ms.

So part of every latency gain against the baseline is this start-up effect, and not faster nodes.

## Capacity, run by run

140,000/s offered, 4-core validators. Each is one run, and the machines' speeds varied between them.

| build | accounts | gateway cores | verified per second | p99, ms | refused or unresolved |
|---|--:|--:|--:|--:|--:|
| scalar signatures | 1 million | 4 | 129,557 | unbounded | 418,648 |
| vector signatures, early block writes | 10 million | 4 | 139,252 | 2,666 | 31,120 |
| gateway indexing at low priority; some gateways started late | 10 million | 4 | 136,668 | unbounded | 181,793 |
| the same | 1 million | 4 | 139,593 | 2,992 | 0 |
| 6927ea6 | 10 million | 4 | 138,356 | unbounded | 84,611 |
| 4819274 | 10 million | 8 | 139,723 | 2,845 | 0 |
| a91ed80 | 10 million | 8 | 139,673 | 2,946 | 4,712 |

The target of 2,500 ms was not reached. Most seconds meet it. The tail is the first seconds of load, and single proposers that
need 0.7 s where the median is 0.08 s. First-touch page faults are the suspect for both, but that is not established. Not tried:
touching the memory at start, executing batches before the slot starts, and gateways that take receipts from a validator
instead of executing. The cause of the unresolved transfers under refusals was not found either.

## `reference` with protocol version 4 and leases

Alternately on one 32-core machine, with unkeyed transfers. No run violated a promise. The host withheld CPU time in the first four, so only the last pair compares.

| pair | e9de842: p99 in ms; seconds withheld | b22a8fe: p99 in ms; seconds withheld |
|---|---|---|
| 1 | infinite, with 5,285 refused as `overloaded`; 542 | infinite, with 2,584 refused; 387 |
| 2 | 2,202; 21 | 2,509; 76 |
| 3 | 1,954; 1 | 2,008; 1 |
