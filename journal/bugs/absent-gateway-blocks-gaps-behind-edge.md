# An edge's absent gateway blocked payers and terminals that have a gap

**Found by.** The README listed it as a regression of `edge-denies-receipt-of-absent-gateway.md`.

**How it showed.** One gateway of an edge was down, and the other had pruned a stream's first receipts. `transfer` and terminals got `not_caught_up` until
the gateway returned. With the same two gateways as direct URLs, they continue.

**Cause.** A client that requests its gaps again needs only one gateway's `pruned`. The edge applied the stricter rule to all clients.

**Fix.** Such a client sends `Prefer: reachable` with pages, stream ranges and subscriptions, and the edge then accounts only for the gateways that answer.
npm and the C example have the same need, and must send the header too. The relayer needs every gateway, and is unchanged.

**Cost.** One header, which gateways and edges of 0.4.0 ignore. Clients of 0.4.0 still wait, because the edge cannot tell that they would refill the gap.

**Test.** `only_a_client_that_refills_gaps_passes_one_while_a_gateway_is_down`, seen failing.

**Rejected options.** The absent gateway's last status would need no change in clients, but it has more than the other as soon as that prunes one more file. A new error
code would be undecodable for released subscribers.
