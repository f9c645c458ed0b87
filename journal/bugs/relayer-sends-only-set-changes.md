# The relayer never paid while a transaction took longer than a term

**Found by.** A model tester of the connectors.

**How it showed.** With 5 s terms and 12 s EVM blocks, it sent 10 set changes in 120 s and no payout.

**Cause.** Each payout was proven by the gateway's newest block, whose set was always newer than the contract's.

**Fix.** If the handoff that the contract's newest set signed follows the payment, its block proves the payout.

**Cost.** None.

**Test.** `evm_relayer_pays_although_each_transaction_takes_two_terms`.
