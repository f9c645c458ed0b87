# A seat that restarts during a pause of its peers can prolong the stall (open)

**Found by.** The simulator, in one of 30,000 seeds at 1d6c42d: 428008.

**How it showed.** Six seats with Byzantine twins finalized nothing for over 3 s after a pause had ended.
One honest seat signed nothing for 3.2 s.

**Cause.** Unconfirmed. That seat had restarted during the pause. Its peers probably saw the end of its old session only when they
resumed, and then excluded the new process for 3.2 s.

**Fix.** Not attempted.

**Test.** None fails. The seed passes at later commits, probably by chance.
