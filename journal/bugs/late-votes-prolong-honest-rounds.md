# With late votes, the rounds of honest seats failed in a small set

**Found by.** The simulator, once it counted honest rounds again as version 0.1.0 counted honest slots.

**How it showed.** Seeds 8162, 8425, 8518, 12321 and 14666 of about 8,000 at eceaaf0 stalled for over 3.4 s. All have 6 to 11 seats and
votes that are 200 ms late, and follow a crash, a delay or a Byzantine seat's round.

**Causes.** Both need a round that certified two blocks, and both made the next round do the same.

1. A node discarded the block that it had acked, and [fetched it again](rival-proposals-after-a-fault-stall-a-small-set.md).
2. A seat whose own second ack completes a certificate enters the next round one vote delay before the others. As a backup, it then
   proposes and acks its own block before the first seat's proposal arrives. It can no longer lock, and a small set needs its lock.

**Options.** The scenario has 6 seats, of which one splits its rounds, and a round trip of 290 ms. Each row has 100 seeds.

| design | 400 ms late: above 3.8 s; worst | 200 ms late: above 3 s; worst |
|---|---|---|
| e9de842 | 59; 6,225 ms | 13; 3,925 ms |
| **A: retain the blocks acked in the previous round** | 8; 4,825 ms | 0; 2,625 ms |
| **A, and buffer an ancestor that overtakes its child** | the same | the same |
| A, and a backup waits up to `3 T` for a quorum's statuses to show its round | 3; 3,825 ms | not run |
| A, and in a fallback round a backup acks its own proposal at `3 T` | 14; 4,825 ms | 0; 2,625 ms |
| **A, and it does so after a round in which it acked several blocks** | 1; 3,825 ms | 0; 2,600 ms |

Waiting for statuses lengthens the derived bound. Deferring the ack does not, because the last backup is due at `3 T` anyway, and the
backup joins as soon as a third has acked its block. The ancestor buffer gains nothing here. It saves a round trip when datagrams are reordered.

**What remains.** In the run with 3,825 ms, no honest round fails. The Byzantine round wastes the early votes at a root, and finality then
needs six vote delays of 575 ms in sequence. The 3.8 s are P4's limit for 45 seats without a Byzantine one, and are no bound for this scenario.

**Tests.** `votes_that_are_400_ms_late_split_no_round_between_honest_proposals` checks the cause on the seeds of the earlier test, which
compared the stall with 3.8 s. `votes_that_are_200_ms_late_stall_honest_rounds_for_at_most_3_s` checks the time.

**Wrong guesses.** That the rank timeout had to follow the measured delay. That the round after a split is a fallback round: it is a
regular one, because the split round's decision is not yet overdue. Seed 7777 looked like the same stall without late votes, but the check had
used the fallback order for a regular round.
