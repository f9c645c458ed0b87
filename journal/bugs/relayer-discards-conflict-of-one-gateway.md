# A relayer paid after one gateway had contradicted its own head

**Found by.** A model tester that read the connectors' fixes.

**How it showed.** A gateway served its head from one fork and a lower block from the other, as a load balancer can. The
relayer paid from another gateway.

**Cause.** The lower block was verified with a copy of the client, whose freeze was reported as an invalid proof.

**Fix.** The copy's conflict becomes the relayer's fork.

**Cost.** None.

**Test.** `evm_relayer_freezes_the_contract_if_one_gateway_contradicts_its_own_head`.
