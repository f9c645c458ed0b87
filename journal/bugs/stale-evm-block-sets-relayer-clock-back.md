# One stale EVM block set the relayer's clock back

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** On an idle chain, a load balancer answers `latest` with the block before the relayer's transaction.

**Cause.** The estimate of the next block's time was anchored at that answer.

**Fix and cost.** It is anchored at the block that the receipt names, and only once a transaction has failed.

**Test.** None in the project: it needs a proxy of the EVM node.
