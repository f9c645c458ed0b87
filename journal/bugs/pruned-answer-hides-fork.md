# A `pruned` answer hid a fork from the relayer

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** The gateway of the longer fork refuses to prove the height of the other gateway's head.

**Cause.** The new comparison took that refusal for agreement.

**Fix and cost.** It is a failure of that gateway. So a gateway serves payouts only once it has the headers of the contract's
term. Lower heads are not compared, or a liar could name one that an honest gateway lacks.

**Test.** `evm_relayer_pays_nothing_from_a_gateway_that_evades_the_comparison`.
