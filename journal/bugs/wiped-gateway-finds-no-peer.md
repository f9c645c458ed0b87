# A wiped gateway found no peer after every genesis endpoint had changed

**Found by** a model tester of the operator's tools.

**How it showed.** After "Lost disk" it stayed at 0 peers.

**Cause.** An empty node knows only the genesis endpoints, and no chain record names a gateway. Only its operator can supply an
address, and the procedure did not say so.

**Fix.** "Lost disk" has the step for `network.seeds`.

**Cost.** None.

**Test.** `runbook_keeps_the_steps_that_later_procedures_depend_on`.
