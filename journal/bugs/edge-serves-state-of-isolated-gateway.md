# An edge served the stale state of its nearer gateway

**Found by.** Model testers who wrote none of the product: `gateways/edge_prefers_isolated_near_gateway`.

**How it showed.** Balances omitted payments below the edge's own height, and no transfer worked.

**Cause.** Being behind only lowered a gateway's rank. The hedged request still went there, and won every race.

**Fix.** A request for state goes to a gateway only once its feed has proven the edge's height.

**Cost.** None while a current gateway is up.

**Test.** `faster_gateway_that_is_behind_answers_no_request_for_state`.
