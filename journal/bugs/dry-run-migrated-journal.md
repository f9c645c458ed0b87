# `transfer --dry-run` migrated a journal

**Found by.** A model tester of incidents.

**How it showed.** After a dry run, 0.1.0 refused its own journal.

**Cause.** An existing journal was opened as for a run.

**Fix.** A journal of an earlier format is copied to memory and migrated there. A current one is used in place, so that running
batches are still told from stopped ones.

**Cost.** Memory of the size of the journal.

**Test.** `dry_run_leaves_a_released_journal_in_its_format`.

`payments --since` and `invoice --status` migrated a terminal's database in the same way, and now only read it:
`reading_changes_no_file_of_an_earlier_release`.
