# A seat that restarted during a pause of its peers prolonged the stall

**Found by.** The simulator, at seed 428008, and in 11 of 150 runs of its scenario with other random choices.

**How it showed.** If the quorum needed both a paused seat and one that had restarted during that pause, finality resumed 4 s after the pause.

**Cause.** The paused seat saw the end of the old session only when it resumed, and then excluded the new process for 3.2 s. It could not
date that exclusion earlier, because a process counted a dead session for 3 s from the last message that it received.

**Fix.** [Leases](../leases.md), which count from the time at which their request was sent.

**Tests.** `resumes_within_3_s_after_a_pause_during_which_a_peer_restarted` and `requests_that_were_queued_during_a_pause_prolong_no_lease`.
