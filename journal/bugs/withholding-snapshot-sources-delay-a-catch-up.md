# Withholding snapshot sources delay a catch-up (partly open)

**Found by.** The simulator, at seed 329714.

**How it showed.** A restarted validator had not caught up after the simulator's 6 s. A scripted test with 14 withholding peers
among 44 then took 119 s, and P4 allows 60 s.

**Cause.** A source that has sent no chunk is compared with another peer only after 4 s, and each withholding peer that is probed
costs another 4.6 s. The probes followed the order in which the peers had connected, so those that connected first were all tried
first. An index into a list that each failure reordered also skipped peers.

**Fix.** The next probe goes to the peer with the fewest probes, in a pseudorandom order. The scripted test takes 5 to 28 s in ten
runs. Each withholding peer that is drawn still costs its timeout: a shorter one, or concurrent probes, would load a slow link, on
which an honest peer looks the same.

**Cost.** None measured.

**Test.** `catches_up_within_60_s_if_14_peers_that_withhold_their_snapshots_connect_first`.
`known_issue_withholding_snapshot_sources_cost_one_timeout_each` is expected to fail.

**Wrong guesses.** That the delay stayed within P4. The seed had only three Byzantine seats.
