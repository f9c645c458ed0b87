# The runbook's repairs deleted the only copy of old headers

**Found by.** A model tester: `corrupt_block_repair_deletes_only_headers`.

**How it showed.** One damaged byte in `blocks/` led to the deletion of `history/`. With `archive = true`, or an archive with a gap, no payment older than 21 days could be proven again.

**Cause.** The procedures treated `history/` as derived data, which it is only on validators. The test of the repair had a complete archive. The runbook also had no restore of `receipts/N.unarchived`,
and its row for other corrupt files deleted a log of that store.

**Fix.** The repairs keep `history/`, apart from a damaged file or the files of an abandoned fork. The backup has it, and the restore of an unarchived store is a step.

**Tests.** `repairs_keep_the_only_copy_of_old_headers` and `unarchived_receipts_are_restored_under_an_unused_number` follow the new steps. No code changed, so neither failed before.

`oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair` timed out once on a busy machine. By reading, it had this bug: it deleted an unarchived receipt log, and then `history/`, so it passed only
while the validators still had the headers of that gap. It now loses `history/` first, just after an upload.

**Open.** The earlier order, a gap and then the loss of `history/`, is `known_issue_archive_with_a_gap_restores_no_lost_header`. It uses a scripted chain, so it does not depend on when validators prune.
`complete_archive_restores_lost_headers` is the same without the gap. There was no time to try a fix.
