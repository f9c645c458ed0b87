# Withholding snapshot sources delayed a catch-up

**Found by.** The simulator, at seed 329714.

**How it showed.** A restarted validator had not caught up after the simulator's 6 s. A scripted test with 14 withholding peers
among 44 then took 119 s, and P4 allows 60 s.

**Cause.** Each node wrote its snapshots at heights of its own, so a snapshot had one holder. A source that had sent no chunk was compared with
another peer only after 4 s, and each withholding peer that was probed cost another 4.6 s.

**First fix.** Probing in a pseudorandom order took 5 to 28 s in ten runs. Each withholding peer that was drawn still cost its timeout.

**Fix.** All nodes hold the same chunks, which are hedged singly: see [snapshot-chunks.md](../snapshot-chunks.md).

**Tests.** `catches_up_within_60_s_if_14_peers_that_withhold_their_snapshots_connect_first` and `withholding_snapshot_sources_cost_no_timeout`.

**Wrong guesses.** That the delay stayed within P4. The seed had only three Byzantine seats.
