# A clock step during which a quorum restarts halts the chain (open)

**Found by.** A model tester of consensus.

**How it showed.** The clocks of 3 of 4 validators were 4 hours ahead for 10 s, and their processes started in that time. They
finalized blocks of future slots, and the chain then waited for those slots.

**Cause.** A process has only its first reading of the clock, and signs after 3 s.

**Fix.** None that keeps P4. A true outage of 4 hours, after which less than a third of the stake shows a slow clock, gives the
restarted nodes the same files, readings and messages, and P4 requires them to resume within 4 s. The manual now says to start the
unit only once the clock is set, and no longer says that a short step is harmless at the start.

**Test.** `known_issue_clock_step_during_a_restart_of_a_quorum_halts_the_chain` is expected to fail.

**Wrong guesses.** Waiting while any seat shows an earlier clock would let one lying seat delay every restart by up to two
minutes, and would not help if all clocks are wrong. Storing the clock's offset would not survive a reboot, which is when clocks
are wrong, and a restart would no longer apply a correction.
