# A paused node reported an old height as caught up

**Found by** the project's own records.

**How it showed.** After SIGCONT a node answered `is_caught_up` until it had heard its peers.

**Cause.** The published status had no time, and statuses that were queued during the pause looked recent.

**Fix.** The status has a boot-time stamp, and counts as not caught up after 3 s. Consensus notices the same gap, and stays not
caught up until the queued claims have expired.

**Cost.** 750 ms without readiness after such a pause.

**Test.** `status_from_before_a_pause_is_not_caught_up` and `paused_node_needs_claims_that_were_not_queued_during_the_pause`.

**Wrong guesses and rejected options.** The silence timeout of 750 ms was rejected as the limit: a busy driver would refuse
submissions, and in under 3 s a node cannot fall behind by much more than the lag.
