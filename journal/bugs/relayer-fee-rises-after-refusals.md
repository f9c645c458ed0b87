# Refused submissions raised the relayer's fee to its maximum

**Found by.** A model tester of the connectors.

**How it showed.** After 50 s without gas funds, the relayer offered 500 gwei at a market price of 1.47. It could not afford
that, and stayed stalled.

**Cause.** It recorded each offer before the node had accepted it, so the next attempt outbid a transaction that did not
exist.

**Fix.** Fees rise only above [a transaction that the node holds](../relayer-transactions.md). A first fix still recorded offers that were
refused as underpriced, which compounded the priority fee. A failed poll for the receipt had the same effect as a refusal, and now continues until the
replacement timeout.

**Cost.** JSON-RPC has no error code for these refusals, so the relayer matches five phrases.

**Test.** `evm_refused_transactions_do_not_raise_the_fee`.
