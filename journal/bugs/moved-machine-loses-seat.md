# "Move a machine" after "Rotate keys" cost the seat

**Found by** a model tester of incident procedures.

**How it showed.** The moved node was ready, and a standby with half its stake took the seat.

**Cause.** The procedure did not name `retired-vote-keys/`, so the retired key stopped signing checkpoints.

**Fix.** "Move a machine", "Lost disk" and the installation name that directory.

**Cost.** None.

**Test.** `runbook_keeps_the_steps_that_later_procedures_depend_on`.
