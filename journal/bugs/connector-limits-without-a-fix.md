# Known issues of the connectors that have no fix

Each was examined again. Their expected failures remain.

| test | why |
|---|---|
| `renewal_extends_a_handover` | A handover of 0.4.0 has the same bytes as a legitimate one under the renewal. A new signature domain separates them, but terminals of 0.4.0 must keep reading new delegations, and an operator that signs both forms has still signed the old one. A marker in the low bits of `last_slot` protects only new clients, and breaks one existing chain in 4,096. The issue ends when those handovers expire. |
| `private_mempool` | The node answers every request identically with and without the private transaction, and a sender must use the lowest free nonce. |
| `released_contract_waits` | That contract has dropped the only set that has signed, and its code cannot change. |
| `blocks_keyed_npm_payments` | The running gateways answer identically whether or not the stopped one has the order's receipt, unless the sender has no pruned receipt at all. Sending would pay that order twice. The Rust payers wait too. |
| `evm_13_accounts` | The contract sees the same receipts as from 13 customers. Parking instead of waiting would let the lane advance, but would pay nobody sooner. |
| `two_npm_tills` | [The default case is fixed](second-npm-till-releases-same-payment.md). Gateways of 0.4.0 report no other till, and anyone can cause that report, so it cannot stop a till that has run before. Rust's claims, which stop a replaced consumer at its next start, were not ported for lack of time. |
| `two_c_terminals` | `init` always takes the first sequence number, which in Rust confirms a takeover. The claims were not ported here either. |
| `restored_npm_till_needs_a_gateway` | The records and every answer equal those of a till that was offline, which must resume unattended. |
| `fast_clock_hides_a_position` | Without a gateway's time, the inputs equal those of a correct position and a correct clock, behind gateways that lag by the clock's error. Gateways send their time, also to browsers, so a proxy must have removed it. |
| `proxy_with_a_fast_clock` | Reproduced for npm's acceptance. The inputs equal those of a slow clock behind a lagging gateway, where an acceptance would release a refunded payment. The till prefers `tilbury-time`, which a proxy does not replace, and its error names the cause. |
| `silent_gateway_hides_a_fork` | A silent gateway of the other fork equals a stopped spare one, which must stop no payment. |
| `distant_headers_of_two_forks` | A header names only its parent and its source. A gateway that is required to serve the client's block can repeat the client's own header, so only every header in between would help. That is 345,600 for three days, and the brief requires a catch-up in seconds. It was not built. |
| `restricted_gateway_can_deny` | See [its file](restricted-gateway-can-deny-a-hold.md). |
| `stranger_parks` | Records of 0.4.0 have no secret, and no file identity from which Rust derives one. So a stranger's position equals that of their own successor, and a second release is worse. It can happen once. |
| `c_library_of_the_release_profile` | Cargo sets the panic strategy per profile, and not per package. A compile error in the crate would fail `cargo build --release` of the workspace, and unwinding there would let a node continue after a panic. No input is known to cause one. |
