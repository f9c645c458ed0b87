# A validator admits only listed peers

## Problem

In an operator's drill on e9de842, any host could become a validator's peer, and a validator with only outbound connections dialed whatever its peers advertised.
The 257th peer was refused with a log line at the debug level.

## Options

| option | result |
|---|---|
| Sentry nodes in front of the validator | Nodes forward no votes. Behind two gateways, a validator cast 0 of 20. |
| A firewall that allows only outbound connections | With two such validators of seven, one lost 8 of 28 recorded votes. With five, mean finality rose from 0.84 to 2.08 s. |
| A list in each configuration only | A gateway needs a quorum, so each new one costs 31 operators a restart. It remains for the first gateway, through which the authority sends its list. |
| Every network key that a candidate has ever recorded | It covers a rotation, but admits a leaked key for ever. |
| **Current endpoints, listed gateways, and proofs of current vote keys** | chosen |

A rotation runs two nodes, and the chain records one endpoint. Each hello already proves a vote key, so the other node is admitted by that. The pairing runs on the network thread, but only
for an unlisted network key that names a member's vote key, after three TLS handshakes.

A configuration without `network.peers` stays open. Closing it would cut off every gateway in a rolling upgrade, because version 3 has no list.

## A fork that the first design allowed

`signer recover` continues above every block that a connected node holds. If all validators lose their disks, they also lose the listing of the gateway that has survived. A closed node
would refuse it, find every seat at height 0, and sign a second chain. So the command opens the mesh while it runs.
Test: `recovery_continues_above_the_blocks_of_a_gateway_whose_listing_is_lost`.

## A gateway behind one validator

A node was caught up only once a quorum claimed no higher block. A gateway that only its bank's validator lists followed the chain, but never became ready.

| option | result |
|---|---|
| Only name the cause | The bank still depends on the authority's list. |
| Believe one seat's claim | A validator with an old disk would make the gateway serve an old state as current. |
| **Accept a newly finalized block that is at most 8 slots old** | chosen: a quorum has signed its time |

Validators keep the quorum, because they sign. The block must become final in this process, so a quick restart of a stalled chain makes no gateway ready.
