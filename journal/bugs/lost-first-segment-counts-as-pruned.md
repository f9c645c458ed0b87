# An archive took its lost first segment for a pruned one

- **Found by:** a model tester of the node.
- **Symptom:** Without `blocks/000000000000.log`, an archive was ready and answered `pruned` for block 1. With that file put
  back, it exited, because it had deleted the index. Version 0.2.0 does the same.
- **Cause:** Pruning deletes a segment before its index, so opening took an index below the lowest segment for the rest of an
  interrupted pruning, and deleted it.
- **Fix:** Opening deletes only what a snapshot's first segment has replaced. The next pruning removes such an index. An archive that
  finds one stops, and names the segment.
- **Cost:** A node that crashed within a pruning and is restarted as an archive stops too, until that index is deleted.
- **Still open:** If both files of the oldest segment are lost, the directory equals that of a pruned node that became an archive.
  `known_issue_archive_opens_without_both_files_of_its_oldest_segment` is expected to fail.
- **Test:** `archive_refuses_a_lost_first_segment_and_is_complete_once_that_is_restored` and `pruned_log_can_become_an_archive`.
