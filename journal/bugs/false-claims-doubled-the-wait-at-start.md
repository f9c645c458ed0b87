# False claims doubled the wait of a starting validator

**Found by.** The simulator, at seed 303259, and in 3 of 150 runs of its scenario with other random choices.

**How it showed.** With five lying seats, restarted validators that the quorum needed signed nothing for over 6 s.

**Cause.** A higher claim delays a starting node for 3 s, unless its finalized block is at most 8 slots old. That age was tested
first, so the 3 s began only when the block became older, just before the end of the wait at start.

**Fix.** The 3 s run from the first claim. All 150 runs pass.

**Cost.** None.

**Test.** `claim_timeout_runs_while_the_finalized_block_is_still_current`.

**Wrong guesses.** That a withheld proof of the next block had renewed the timeout. The seed itself passed by chance after an
unrelated change, which hid the bug until its scenario was run with other random choices.
