# Copies of a transfer while its gateway is slow

## Problem

The submitter left a gateway only after 1.5 s of silence, or when its finalized height fell behind. A gateway whose link to the validators takes 1 s
does neither, and every transfer through it misses one or two slots.

## Options

| option | verdict |
|---|---|
| Send every transfer to two gateways | It doubles dissemination and signature checks at all times. |
| Move to another gateway while the first is slow, as the prototype did | A wrong judgment adds the distance to the other gateway to every payment. |
| Mark a gateway slow after any late response | With 1% packet loss, one request in 50 is late. At 600 requests a second every gateway is always slow. |
| **Keep sending to it, and send copies too** | A wrong judgment costs duplicates only. |

A response is late 150 ms after the gateway's shortest round trip. If a later request was answered in time meanwhile, the late one has lost a packet, and
is repeated to the same gateway on another connection, where a duplicate costs a look-up. Otherwise the gateway is slow for a second, which each late
status request renews. So is a gateway that reports a delivery delay above 350 ms, and the transfers that it accepted within that delay are copied too.

Copies go only to a gateway that is timely itself. When the client's own link is slow none is, so copies do not add to its queue. Requests of more than 32
transactions are not judged, and a sender with more than 8,192 pending transactions sends no copies: it is limited by throughput, and would overload
the second gateway.

The first version reported a refusal of the original as "perhaps accepted" whenever a copy existed. In an overload both are refused, and 112 transfers
of the overload test stayed unresolved. A copy that is in flight now takes a refused original's place, and its own answer decides.

[second-subscription.md](second-subscription.md) has the measurements of both mechanisms.

## Large senders

At 20,000 transfers/s, a sender always has more than 8,192 pending, so the exemptions above switched hedging off for most of the traffic. With one
degraded region, e9de842 refused 0.6 to 0.8% of the transfers. Reading the code showed three more delays:

| delay | change |
|---|---|
| A refusal waited 200 ms before the next gateway. | Only a retry after all gateways have refused waits. Repeating whole rounds at once would multiply an overload by the number of gateways. |
| Behind 64 unanswered requests, the queue waited for the timeout of 1.5 s. | It moves to timely gateways as soon as its own counts as slow. |
| A timely status made a late submission count as a lost packet, although the gateway answers a status without its node. A test with a hung submission path found it. | Only a timely submission counts. |

A request is now exempt only if it is large *and* full, which marks an upload that its own link limits. A large sender copies what the slow gateway already
has, and moves its new transfers to random timely gateways. Copying those too would double the load of the largest payer, and the nearest gateway alone would
get two gateways' load; neither was measured. These changes were measured only together with the [send window](send-window.md#real-processes).
