# Look-ups during an archive outage stalled all clients of an edge

**Found by.** Model testers who wrote none of the product: `gateways/archive_outage_stalls_edge`.

**How it showed.** 150 unknown IDs per second made plain transfers fail.

**Cause.** Each waited 3 s at its gateway, in the one queue of forwarded requests.

**Fix.** States and proofs by ID have a queue each.

**Cost.** An edge reserves 1,024 more descriptors.

**Test.** `waiting_lookups_delay_no_other_request_of_an_edge`.
