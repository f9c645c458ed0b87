# A stall during a link failure halts the chain (open)

- **Found by:** a model tester of the fixes to recovery.
- **Symptom:** Six seats are in three regions, and the link between two regions is cut. The chain continues. The third region is
  then paused for 15 s with SIGSTOP. No block becomes final after it continues, although every validator has sessions with over
  half of the other seats.
- **Cause:** `is_quorum_relayed` keeps a signer active only while each round ends within 12 s. The pause suspends the four seats
  at the cut link, and a suspension ends only with the direct answers of a quorum, which they cannot get. The two other seats
  complete no round.
- **Fix:** None. It is a cost of the [rule against cloned validators](failed-link-suspends-quorum.md). Repair the link.
- **Test:** `known_issue_validator_with_a_failed_link_stays_suspended_after_a_stall`. It shows that one such validator stays
  suspended even if certificates arrive again.
