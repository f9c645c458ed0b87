# A pause during a link failure halted the chain

- **Found by:** a model tester of the latest fixes.
- **Symptom:** Six seats are in three regions, and the link between two regions is cut. The chain continues. The third region is
  then paused for 5 or 15 s with SIGSTOP. In 4 of 4 runs, no block became final in 30 s after it continued, although every
  validator had sessions with 3 of the 5 other seats. Version 0.2.0 finalized 41 blocks, so this was a regression.
- **Cause:** A majority of sessions kept a signer active, but only the direct answers of a quorum ended a suspension. So one
  suspension lasted as long as the link was down. For the same reason, a validator that was itself paused for 3 s was never
  caught up again.
- **Fix:** [Grants](failed-link-suspends-quorum.md) end a suspension and the wait at start, and the final heights in them count as
  claims. So a validator can now also restart during a link failure, which 0.2.0 could not.
- **Cost:** Signing resumes up to one slot and two relayed round trips after the sessions.
- **Test:** `two_regions_without_a_link_resume_after_a_pause_of_the_third` and
  `paused_validator_with_failed_links_is_caught_up_by_the_claims_in_grants`.
