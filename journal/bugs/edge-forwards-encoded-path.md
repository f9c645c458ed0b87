# A customer read every block through an edge and a proxy

**Found by.** Model testers who wrote none of the product: `gateways/edge_forwards_encoded_path_as_peer`.

**How it showed.** `/v1/blocks/7%2Fcontents` returned the block.

**Cause.** The edge authorized the route, and forwarded its unparsed parameter with its peer token. nginx decoded that into another route. An earlier
fix had escaped only the backslash.

**Fix.** Every server refuses a path parameter that is not alphanumeric.

**Cost.** None.

**Test.** `edge_forwards_no_path_that_a_proxy_can_decode_into_another_route`.
