# Known issues of the connectors that have no fix

Each was examined again. Their expected failures remain.

| test | why |
|---|---|
| `renewal_extends_a_handover` | A handover of 0.4.0 has the same bytes as a legitimate one under the renewal. A new signature domain separates them, but terminals of 0.4.0 must keep reading new delegations, and an operator that signs both forms has still signed the old one. A marker in the low bits of `last_slot` protects only new clients, and breaks one existing chain in 4,096. The issue ends when those handovers expire. |
| `private_mempool` | The node answers every request identically with and without the private transaction, and a sender must use the lowest free nonce. |
| `released_contract_waits` | That contract has dropped the only set that has signed, and its code cannot change. |
| `blocks_keyed_npm_payments` | The running gateways answer identically whether or not the stopped one has the order's receipt, unless the sender has no pruned receipt at all. Sending would pay that order twice. The Rust payers wait too. |
| `evm_13_accounts` | The contract sees the same receipts as from 13 customers. Parking instead of waiting would let the lane advance, but would pay nobody sooner. |
