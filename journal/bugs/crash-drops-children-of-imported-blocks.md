# A crash after `signer import` dropped the blocks that the validator had since stored

- **Found by:** a model tester of the fixes to recovery, as a lead from reading the code.
- **Symptom:** A rule test shows that the child of an imported block is written to the block log, and its parent is not. At a start,
  the log drops blocks whose parents it lacks. So a crash before the first finalization left a state record without its blocks. It
  was not reproduced on real processes, where that window lasts about a slot.
- **Cause:** Consensus did not write the blocks that it had loaded at start, because all of them used to come from the log. Those
  of `signer/record-import` do not.
- **Fix:** Every block is written when it is executed. The log ignores those that it has.
- **Cost:** At most one fsync per restored block, without data.
- **Test:** `restored_block_is_written_to_the_log_before_its_child`.
