# An archive without its marker took lost blocks for pruned ones

- **Found by:** the project's known issues.
- **Symptom:** After a rollback had replaced `blocks/`, or after the loss of the first segment before an upgrade, nothing reported missing blocks.
- **Cause:** Without `blocks/archive-start`, the node took its first block as the start.
- **Fix:** The start is 1, unless the marker or `storage.archive_start_height` names another height.
- **Cost:** A pruned node that becomes an archive needs that setting, and its error says so.
- **Test:** `archive_reports_a_segment_that_was_lost_before_its_marker` and `archive_reports_the_blocks_of_its_deleted_directory_as_missing`.
- **Elsewhere:** npm, C and the relayer have no such code.
