# A wrong clock was stored as the time of a signer's copy

- **Found by:** A model tester, on real processes, in two of two runs each.
- **Symptom:** Three of four validators are restored from file backups with `signer/`, reach no other node, and start once with clocks 30 s behind. After the
  correction they fork. With clocks 8 h ahead at that start, a later restart with one seat down halts, and `--trust-block` has no effect.
- **Cause:** The node's `signer/origin.rs` stored the wall clock as `copy_time_ms` for good, and `peers/continuity.rs` of consensus trusted it.
- **Fix:** `origin` stores a flag. The node clears it once a block has become final while it signs, and so does `node --trust-block`. A confirmation whose time is
  over an hour ahead no longer counts either.
- **Cost:** A copy that has only followed the chain, without signing, is still a copy at its next start.
- **Tests:** `copied_quorum_signs_nothing_although_its_wall_clocks_precede_the_last_block` and
  `copied_quorum_that_has_continued_the_chain_restarts_alone_although_its_wall_clocks_were_ahead`.
- **Elsewhere:** npm, C and the relayer have no such code.
