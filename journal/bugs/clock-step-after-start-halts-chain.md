# A short clock step soon after a start halted the chain

**Found by** model testers of consensus and of client histories.

**How it showed.** Wall clocks that were 4 hours ahead for 15 s made future blocks final, and the chain then waited for 4 hours.

**Cause.** The median of the offsets started without samples, so a step applied once it had lasted as long as the uptime before
it.

**Fix.** The offset has an upper limit, which starts at the first sample and rises only with 61 consecutive samples. That also
stops repeated short steps.

**Cost.** A clock that is behind at the start is corrected after 60 s, or by a restart. A backward step in the first minute can
still apply for a while.

**Test.** `ignores_a_step_of_60_s_at_any_uptime` and `ignores_repeated_short_steps`.

**Wrong guesses and rejected options.** Filling the window with the first sample would keep a clock that starts ahead wrong for 60
s.
The first fix bounded only forward steps. A model tester then stalled the chain for 46 s with two backward steps of 33 s, so the
same rule applies backward after the first minute (`ignores_repeated_backward_steps_and_applies_a_lasting_one`).
