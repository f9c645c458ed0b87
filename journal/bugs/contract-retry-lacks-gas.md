# A token that needs over 300,000 gas could never pay

**Found by.** The project's own records.

**How it showed.** Its payment was parked, and `retryPayment` reverted with `StillUnpayable`.

**Cause.** The fixed gas that protects a batch from one recipient also applied to retries.

**Fix.** A retry gives the token all gas. It reverts on failure, so its caller gains nothing by withholding gas.

**Cost.** A new deployment. Such a payment is still parked first.

**Test.** `evm_retry_pays_a_transfer_that_needs_more_gas_than_a_batch_gives_it`.
