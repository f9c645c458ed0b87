# A batch above the block gas limit stopped the lane

**Found by.** A model that read the code. A model tester of the clients then showed it.

**How it showed.** With a limit of 1,300,000 gas, every simulation of 32 payments failed with `InsufficientGas`.

**Cause.** The batch size was fixed. A failure other than a revert also prevented the refresh, so the contract could expire.

**Fix.** A gateway's batch size halves after a failed simulation or a timeout, and doubles otherwise. Any failure of a payout
lets a due refresh proceed.

**Cost.** At a low limit, every second attempt fails in its simulation.

**Test.** `evm_relayer_shrinks_a_batch_that_exceeds_the_block_gas_limit`.
