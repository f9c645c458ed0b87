# A wrong clock is stored as the time of a signer's copy

- **Found by:** A model tester, on real processes, in two of two runs each.
- **Symptom:** Three of four validators are restored from file backups with `signer/`, reach no other node, and start once with clocks 30 s behind. After the
  correction they fork. With clocks 8 h ahead at that start, a later restart with one seat down halts, and `--trust-block` has no effect.
- **Cause:** The node's `signer/origin.rs` stores the wall clock as `copy_time_ms` for good, and `peers/continuity.rs` of consensus trusts it.
- **Fix:** There was no time. Try a flag that a new final block clears.
- **Test:** None yet.
