# An edge stored a checkpoint on one gateway, and served the other's

**Found by.** Model testers who wrote none of the product: `gateways/edge_serves_outdated_checkpoint`.

**How it showed.** New clients got an older file, or none.

**Cause.** Checkpoints were forwarded like chain data, but gateways do not exchange them.

**Fix.** It publishes to all gateways, and serves the highest file with a valid signature.

**Cost.** A paused gateway delays both by 2 s.

**Test.** `edge_publishes_a_checkpoint_on_every_gateway_and_serves_the_newest`.
