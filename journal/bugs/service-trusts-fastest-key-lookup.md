# The service pays again on one gateway's incomplete denial

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/service_repays_archived_order,
service_repays_order_of_slower_gateway and service_behind_edge_repays_order, and record/balancer_hides_receipts_of_keys_and_holds.

**How it shows.** An order with a new deadline was paid again although `GET` proved its first receipt.

**Cause.** The look-up before each transaction took the fastest answer, which did not say what it had searched.

**Fix.** One current denial of the last 15 days suffices. Otherwise every gateway must answer, and each key gets the full search, unless one
such search has shown within a minute that no archive or backend reaches further back. Without that shortcut, a short retention would cost
32 requests per gateway and order.

**Cost.** While no reachable gateway has 15 days, new orders get 503 during the outage of any other.

**Test.** `order_and_refund_are_not_repeated_if_only_a_slower_search_finds_their_receipts`.
