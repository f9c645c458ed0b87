# A pause during a link failure halts the chain (open)

- **Found by:** a model tester of the latest fixes.
- **Symptom:** Six seats are in three regions, and the link between two regions is cut. The chain continues. The third region is
  then paused for 5 or 15 s with SIGSTOP. In 4 of 4 runs, no block became final in 30 s after it continued, although every
  validator had sessions with 3 of the 5 other seats. Version 0.2.0 finalized 41 blocks, so this is a regression. A pause of 3 s
  left one validator suspended.
- **Cause:** `is_quorum_relayed` keeps a signer active only while it has a majority of sessions, and each round ends within 12 s.
  The pause suspends the four seats at the cut link. `is_complete` in `signer/startup.rs` ends a suspension only with the direct
  answers of a quorum, so it lasts as long as the link is down.
- **Fix:** None. It is a cost of the [rule against cloned validators](failed-link-suspends-quorum.md). Repair the link.
- **Test:** `known_issue_validator_with_a_failed_link_stays_suspended_after_a_pause_of_its_peers`.
