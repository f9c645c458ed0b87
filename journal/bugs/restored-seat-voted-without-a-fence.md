# A restored seat voted although its copy was older than the chain

- **Found by:** one failure of the `vote.source` check in `restored_quorum_signs_nothing_until_the_newer_seat_fences_it`.
- **Cause:** The only newer seat had restarted, so it held quorums but no single statements. Those quorums can all lack one restored key, which is then not fenced. After
  its sync, every seat agreed with it, and it voted for the final block, where its original can have voted for a rival. The failed run left no log, so this is the cause
  that reproduces the symptom, not a trace of that run.
- **Fix:** A copy whose vote watermark is more than the finality lag below the final block needs a signing third of the stake, or `--trust-block`.
- **Cost:** That confirmation. Fencing every such copy was rejected: moving a third of the seats by copy within a term would halt the chain.
- **Test:** `copy_that_is_older_than_the_final_blocks_does_not_start_with_restarted_seats`, which failed with that vote.
- **Elsewhere:** npm, C and the relayer have no such code.
