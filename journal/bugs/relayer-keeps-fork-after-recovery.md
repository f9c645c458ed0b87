# The relayer kept a fork after the contract's recovery

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** It cannot reach its EVM node from the freeze until `relay trust`.

**Cause.** It inferred a recovery from having seen the contract frozen.

**Fix and cost.** While it holds a fork, it also looks for a later `HeaderTrusted` event, with one more request per step.

**Test.** `evm_relayer_pays_after_a_recovery_between_two_of_its_steps`.
