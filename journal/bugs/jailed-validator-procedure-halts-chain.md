# "Jailed validator" after "Frozen bridge" halted the chain

**Found by** a model tester of incident procedures.

**How it showed.** The slashed keys kept their seats, and stopping one of them halted the chain.

**Cause.** No step brought back the honest validator of the abandoned chain. Without it the other ready validators were no quorum,
so each election kept the set.

**Fix.** "Frozen bridge" resets the honest nodes of the abandoned chain, and "Jailed validator" keeps the node running until it
has no seat.

**Cost.** None.

**Test.** `runbook_keeps_the_steps_that_later_procedures_depend_on`.
