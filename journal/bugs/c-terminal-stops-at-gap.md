# The C example terminal stops at a gap (open)

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** No gateway retains the lane's next payment.

**Cause.** The example stores one sequence number and no gaps.

**Fix and cost.** Not attempted, for lack of time. It needs a new format of the example's state file. The example skips and
repeats nothing.

**Test.** `known_issue_c_terminal_stops_at_a_gap` in `scripts/check-c-library`, which expects the failure.
