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

**Still open.** Some seeds stall for 3,825 ms, above the test's limit of 3,800 ms, so this remains a [known issue](../../docs/known-issues.md).
In the table's run, seed 5, no honest round fails. The Byzantine round wastes the early votes at a root, and finality then
needs six vote delays of 575 ms in sequence. The 3.8 s are P4's limit for 45 seats without a Byzantine one.
After later changes, seed 5 takes exactly 3,800 ms, and no seed below 300 takes longer. Of the seeds from 300 to 3,299 with an
`epoch_length` of 8 or 13, the only lengths that came near the limit, 24 take 3,825 ms and none takes longer. With announcements,
which shift every seed, 6 of the 286 such seeds below 1,300 take 3,825 ms.

**Tests.** `votes_that_are_400_ms_late_split_no_round_between_honest_proposals` checks the cause on 14 seeds.
`votes_that_are_400_ms_late_stall_honest_rounds_of_the_first_seeds_for_at_most_3800_ms` checks their stall.
`known_issue_late_votes_prolong_the_honest_rounds_of_a_small_set` applies that limit to four of those seeds, and is expected to fail.
`votes_that_are_200_ms_late_stall_honest_rounds_for_at_most_3_s` checks the stall with the shorter delay.

**Wrong guesses.** That the rank timeout had to follow the measured delay. That the round after a split is a fallback round: it is a
regular one, because the split round's decision is not yet overdue. Seed 7777 looked like the same stall without late votes, but the check had
used the fallback order for a regular round.
