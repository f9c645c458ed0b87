# A proposer that has just caught up competes with its backup (open)

**Found by.** The simulator's scenario `outages`, at seed 17.

**How it showed.** With 45 seats and votes 400 ms late, finality stalled for 4.25 s after a partition. P4 allows 3.8 s.

**Cause.** The first seat of the round caught up 6 ms after its backup had entered that round. The backup still counted it as
silent, so both proposed at once. Every seat acked both blocks, the votes split, and two more rounds were needed.

**Fix.** Not attempted, for lack of time. A seat could leave its turn to the backup until its peers can have received a status
that says that it is caught up.

**Test.** `known_issue_returning_proposer_and_its_backup_exceed_the_stall_limit` is expected to fail. It replays one seed, so any
change of timing can make it pass without a fix.
