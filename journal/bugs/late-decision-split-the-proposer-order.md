# A late decision gave the nodes different proposer orders for two rounds

**Found by.** The simulator, at seed 300070.

**How it showed.** Four honest seats of five finalized nothing for over 3 s.

**Cause.** A node counted its rounds without a decision from the arrival of the last one. Two seats got it just before a
certificate, and two just after. So the second pair ran the next round as a fallback round, the first pair ran the round after it
as one, and both rounds had two first seats.

**Fix.** The count starts at the decision's round.

**Cost.** The first of those rounds can still differ, because a node must enter it before it can know. A very late decision
can raise a node's count, and with it the timeouts, but only to the count of a node that received the decision in time.

**Test.** `a_decision_that_arrives_a_round_late_leaves_the_next_round_a_fallback_round`, and the seed.

**Wrong guesses.** The block requests in the trace looked like lost proposals. The seats had only ranked them differently.
