# With late votes, a small set can stall for over 3 s of honest rounds (open)

**Found by.** The simulator, once it counted honest rounds again as version 0.1.0 counted honest slots.

**How it showed.** Seeds 8162, 8425, 8518, 12321 and 14666 of about 8,000 at eceaaf0 exceeded 3.4 s. All have 6 to 11 seats and
votes that are 200 ms late, and follow a crash, a delay or a Byzantine seat's round. They stay within the derived bound, which is
what P4 promises for such sets.

**Cause.** A backup proposes 325 ms after the first seat. With late votes, the certificate that justifies the first seat's
proposal can take longer than that to reach the backup. Both proposals then collect acks, and the round decides nothing.

**Fix.** Not attempted. It needs a rank timeout that follows the measured delay, which changes the time that every crashed or
withholding seat costs.

**Test.** `known_issue_late_votes_prolong_the_honest_rounds_of_a_small_set` is expected to fail. Runs without late votes must keep
the limit.

**Wrong guesses.** Seed 7777 looked like the same stall without late votes. The check had used the fallback order for a round that
the nodes ran in the regular one, whose first seat was Byzantine.
