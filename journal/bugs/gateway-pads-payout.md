# A gateway could pad a payout's calldata

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** A batch that ends at the rate limit, with a long false path in a later payment's proof.

**Cause.** The relayer verified only the first payment, and assumed that the simulation verifies the others. The contract
reads nothing after the limit.

**Fix and cost.** The relayer checks every path against the anchor. That costs a few hashes.

**Test.** `evm_relayer_refuses_a_padded_proof_that_the_rate_limit_hides_from_the_contract`.
