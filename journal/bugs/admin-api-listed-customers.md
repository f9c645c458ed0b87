# The admin API listed customers without a token

**Found by** a model tester who wrote none of the product: `limits/admin_api_lists_terminals_without_token`.

**How it showed.** With the wildcard listener that Kubernetes probes need, anyone read the addresses and names of a restricted gateway's customers.

**Cause.** `/v1/terminals` shared the unauthenticated listener of the probes.

**Fix.** It needs the token of `admin.token_file`, or else a loopback listener. An edge's `metrics_address` has the same rule.

**Cost.** Readers on other hosts need the token.

**Test.** `wildcard_listener_lists_terminals_only_with_its_token`.

**Wrong guesses and rejected options.** Trusting a client's loopback address fails behind a sidecar proxy.
