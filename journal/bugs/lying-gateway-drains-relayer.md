# A lying gateway drained the relayer's gas account

**Found by.** A model tester of the connectors.

**How it showed.** A gateway replayed a paid page, claimed a later signing term, and served a handoff that the contract
already held. The relayer sent it 22 times in 30 s.

**Cause.** The relayer verified nothing, and took a successful simulation for progress. The contract accepts a repeated
handoff without effect.

**Fix.** The relayer builds a light client from the contract's header and set, and follows each gateway with a copy. It
relays a set only for a verified payment, conflict or refresh, and only if the contract's newest set signed the step. A
refresh must gain 1/64 of the trusting period.

**Cost.** Signature checks in the relayer, and requests to every gateway in every step. One gateway must have the contract's
finalized header.

**Test.** `evm_relayer_sends_nothing_for_a_replayed_or_invented_payment` and
`evm_relayer_refreshes_the_contract_once_although_payments_fail`.

**Other attempts.** Checking only the step's term would still let an invented payment buy one genuine handoff per term. The
first version verified every proof of a step with the client as it was at the step's start. After a wait for a hung gateway,
a proof can have a newer set, so with short terms no step would have succeeded. That was found by reading, and
`evm_relayer_pays_although_a_term_ends_while_it_waits_for_a_slow_gateway` covers it.
The second version relayed a set whenever a gateway withheld a handoff. While a payment waited for the rate limit, that cost one
transaction per term. The payment's own term now bounds the sets.
