# Withholding snapshot sources delay a catch-up (open)

**Found by.** The simulator, at seed 329714.

**How it showed.** A restarted validator had not caught up after the simulator's 6 s. P4 allows 60 s.

**Cause.** Three Byzantine seats answered inventories, and withheld other responses. One was the snapshot's source. A source that
has sent no chunk is compared with another peer only after 4 s, and that probe went to the second.

**Fix.** Not attempted. The plans and the probes could prefer the peers that have not been overtaken.

**Test.** `known_issue_withholding_snapshot_sources_delay_a_catch_up` is expected to fail.
