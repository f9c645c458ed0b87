# An archive took its lost first segment for a pruned one

- **Found by:** a model tester of the node.
- **Symptom:** Without `blocks/000000000000.log`, an archive was ready and answered `pruned` for block 1. With that file put
  back, it exited, because it had deleted the index. Version 0.2.0 does the same.
- **Cause:** Pruning deletes a segment before its index, so opening took an index below the lowest segment for the rest of an
  interrupted pruning, and deleted it.
- **Fix:** Opening deletes only what a snapshot's first segment has replaced. The next pruning removes such an index. An archive that
  finds one stops, and names the segment.
- **Cost:** A node that crashed within a pruning and is restarted as an archive stops too, until that index is deleted.
- **Both files:** If the index is lost too, the directory equals that of a pruned node that became an archive. So an archive records its
  first height in `blocks/archive-start`, and refuses a first segment that starts higher and continues another. A loss before that file's
  creation cannot be told from pruning; `tilbury_first_block_height` shows it.
- **Test:** `archive_refuses_a_lost_first_segment_and_is_complete_once_that_is_restored`,
  `archive_refuses_the_loss_of_both_files_of_its_oldest_segment` and `pruned_log_can_become_an_archive`.
