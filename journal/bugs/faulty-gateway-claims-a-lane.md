# Open: one faulty gateway behind an edge can claim to have replaced a consumer

**Found by.** The README's row `forges_a_claim`. Its test is `known_issue_one_gateway_of_an_edge_forges_a_claim`.

**Cause.** A [claim](replaced-consumer-restarted.md) has a public secret, and an edge returns the highest valid position of any gateway. The consumer counts the edge as one vote.

**Why it stays.** "One gateway has the claim, and the others lack it" is also the state after a real takeover during which the others were down. A consumer with several URLs can use a majority, because it
sends its claim again until each has it. Behind an edge, it sees one success.

| option, none built | result |
|---|---|
| The edge returns the majority's claim | With two gateways, one that was down hides a real takeover, and both bridges pay. |
| It also sends claims again | A restart of the edge loses them, and it has no disk. |
| It acknowledges a claim only once half of its gateways have it | Nothing changes for two gateways. With three, no such consumer starts while two are down. |

Each exchanges a start that asks the operator for a double payout or an outage. A faulty gateway that has a peer token can also send the claim to the other gateways.
