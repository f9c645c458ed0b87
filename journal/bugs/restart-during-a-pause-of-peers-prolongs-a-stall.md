# A seat that restarts during a pause of its peers prolongs the stall (open)

**Found by.** The simulator, at seed 428008, and in 11 of 150 runs of its scenario with other random choices.

**How it showed.** Six seats with Byzantine twins finalized nothing for over 3 s after a pause had ended. One honest seat signed
nothing for 3.2 s.

**Cause.** That seat had restarted during the pause. A paused peer sees the end of the old session only when it resumes, and then
excludes the new process for 3.2 s. Without Byzantine seats this prolongs the wait at start, and finality resumes 4 s after the
pause. In the seed, the twins vouched for the seat and then stopped, so it had already reported `Active`.

**Fix.** None. The exclusion keeps two copies of a key from both signing. A process counts a dead session for 3 s from the last
message that it received, and a resumed peer can send one before it sees the end of that session. So the exclusion cannot be dated
from before the pause.

**Test.** `known_issue_restart_during_a_pause_of_a_peer_prolongs_the_stall` is expected to fail.
