# Refused submissions raised the relayer's fee to its maximum

**Found by.** A model tester of the connectors.

**How it showed.** After 50 s without gas funds, the relayer offered 500 gwei at a market price of 1.47. It could not afford
that, and stayed stalled.

**Cause.** It recorded each offer before the node had accepted it, so the next attempt outbid a transaction that did not
exist.

**Fix.** An offer is recorded after acceptance, or after a refusal whose message is about the fee or a known transaction. Any
other refusal clears it. A failed poll for the receipt had the same effect as a refusal, and now continues until the
replacement timeout.

**Cost.** JSON-RPC has no error code for these refusals, so the relayer matches five phrases. After an unrelated failure, it
climbs again from the market price to a stuck transaction's fee.

**Test.** `evm_refused_transactions_do_not_raise_the_fee`.
