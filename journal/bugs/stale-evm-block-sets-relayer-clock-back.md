# A stale block set the relayer's clock back

**Found by.** A model tester that attacked the connectors' fixes.

**How it showed.** On an idle chain, a load balancer answered `latest` with the block before the relayer's transaction, and
every later simulation failed. So did those after the EVM node's clock was corrected.

**Cause.** The estimate of the next block's time was anchored at that answer, and only a mined transaction replaced the
anchor.

**Fix.** It is anchored at the block that the receipt names, and only once a transaction has failed. From then on, the
pending block's time is a lower bound too.

**Cost.** One more request per simulation after a failed transaction.

**Test.** `evm_simulations_follow_the_clock_of_the_chain_and_not_a_stale_latest_block`.

**Wrong guess.** The test's first proxy made only headers stale. It passed without the fix, because a simulation falls back
to the node's latest block.
