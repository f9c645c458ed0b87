# Only the first catch-up of a process waited for a higher claim

**Found by.** A model's review of the code, as an unconfirmed lead. A scripted test confirmed it.

**How it showed.** After a pause of 60 s, a gateway said that it was caught up, although one peer claimed a block 90 higher. That is
wrong if the quorum that confirms the old height has lost its disks.

**Cause.** `claim_deadline_us` was never cleared. Once it had passed, no later claim got its 3 s to be proved.

**Fix.** The deadline ends with the start or catch-up that it belongs to.

**Cost.** A lying peer can prolong each catch-up from a block that is over 8 slots old by 3 s, instead of only the first. It cannot cause one.

**Test.** `one_higher_claim_delays_each_catch_up_of_a_running_node`.
