# `signer recover` dropped the receipts of a validator that is also a gateway

**Found by** a reading of the code, and confirmed by a model tester of the core.

**How it showed.** Transfers that were final during the command were `unknown` afterwards.

**Cause.** The command ran the node without its gateway, and wrote a snapshot above the receipt store.

**Fix.** The command opens the receipt store as `node` does.

**Cost.** None.

**Test.** `recovery_of_a_validator_that_is_a_gateway_stores_its_receipts`.
