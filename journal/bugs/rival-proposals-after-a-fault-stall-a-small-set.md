# Rival proposals after a fault can stall a small set for over 3 s (open)

**Found by.** The simulator, at seeds 513328 and 769151, of 150,000 fresh ones.

**How it showed.** Sets of four and five seats with unequal stakes finalized nothing for 3.1 and 4.2 s, after a short partition
and a delay. For such sets, P4 promises only the derived bound, but the simulator also limits honest rounds to 3 s.

**Cause.** After the fault, backups proposed before they had the first seat's block. Rival blocks then collected acks in
successive rounds, which decided nothing. In the second seed, one seat also had to fetch the other branch.

**Fix.** Not attempted. As with [late votes](late-votes-prolong-honest-rounds.md), it needs another rank timeout, which changes
the time that every failed seat costs.

**Test.** `known_issue_rival_proposals_after_a_fault_stall_a_small_set` is expected to fail. It also requires that the seeds pass
every check without a time limit.
