# A clock step during which a quorum restarts halts the chain (a limit)

**Found by.** A model tester of consensus.

**How it showed.** The clocks of 3 of 4 validators were 4 hours ahead for 10 s, and their processes started in that time. They
finalized blocks of future slots, and the chain then waited for those slots.

**Cause.** A process has only its first reading of the clock, and signs after 3 s.

**Fix.** None that keeps P4. A true outage of 4 hours, after which less than a third of the stake shows a slow clock, gives the
restarted nodes the same files, readings and messages, and P4 requires them to resume within 4 s. The manual now says to start the
unit only once the clock is set, and no longer says that a short step is harmless at the start.

**Test.** `set_that_starts_with_all_clocks_ahead_finalizes_a_future_slot_that_clients_refuse`. The later continuity rule lets one seat with a correct clock prevent this: `quorum_that_starts_with_clocks_ahead_waits_for_their_correction`.

**Attempt.** A starting signer waited, for up to 121 s, while any seat showed a clock more than 60 s behind its own. It was not
kept: a machine that boots with an old clock is an ordinary fault, and it then delays every restart. In the simulator, with 4 seats:

| restart | without the wait | with it |
|---|---|---|
| 3 seats, 4 hours ahead for 10 s | a future block is proven | none is; the run later failed the check that all nodes recover, which was not examined |
| all seats, 4 hours ahead for 10 s | a future block is proven | the same |
| all seats, and one is 1 hour behind | the longest stall is 1.8 s | correct seats do not become active in time, against P4 |

**Wrong guesses.** Storing the clock's offset would not survive a reboot, which is when clocks
are wrong, and a restart would no longer apply a correction.
