# A copy of a 0.1.0 database passed as the original

- **Found by:** the project's own records (the slow clock), and a model tester of the fixed clients (the overwritten backup).
- **Symptom:** A bridge of 0.1.0 is backed up twice with `cp partner.db* backup/`. The original then pays another transfer. Started
  on `backup/partner.db`, this version paid that transfer again.
- **Cause:** Format 1 stores no file identity, so a file counted as the original if it was created before its stored header. `cp`
  over an existing file keeps that file's creation time, and a slow clock backdates a new one.
- **Fix:** Version 0.1.0 creates an empty `.lock` file just before its database, and never writes it. A backup either lacks that
  file, or has rewritten it after the stored header: `cp` raises its modification time, and `cp -p` backdates it below its creation
  time and raises its change time. The change time counts only in that last case, because `chown` raises it too. Files that were
  not created in the consumer's order must precede the header by 60 s, the most that a working client's clock can be behind.
- **Cost:** A 0.1.0 database whose lock file was deleted or touched just before the upgrade counts as a copy.
- **Wrong guess:** The first analysis looked only at the database file, and concluded that every upgrade would need a flag.
- **Tests:** `format_1_copy_that_overwrote_an_older_backup_repeats_nothing`, and with both released binaries
  `released_bridge_continues_and_its_backup_does_not`.

## The final fix

The sections below show that no rule on file times can tell every backup from its original. So the rule is deleted, and every database in format 1 is a
copy. An original needs `--first-sequence` once if its lane has a payment that it has not processed, and its open invoices need `--invoices-unpaid`. The
tests are `format_1_rollback_in_place_repeats_nothing` and `format_1_incremental_backup_repeats_nothing`, which were known issues.

## The opposite error

A database that 0.1.0 created with one `--until-current` run was refused as a copy. A final header is a second or two old, so that run stores one that precedes the file.
A tolerance of four slots alone would accept every backup that is taken just after a stop. What differs is how long the file was written: six such runs had
8 to 10 ms between its creation and its last modification, and a copy has at most one tick of 4 ms, or a negative time with `cp -a`. So a rule was built by which a file in the consumer's
order was also an original if it was written for over 5 ms, and last written within four slots and a second of its header. With the released 0.1.0, it accepted
20 of 20 originals, and refused all 60 immediate copies, 20 each by `cp -r`, `cp -a` and `cp t.db*`.

**That rule was reverted.** Those copies were of stopped consumers. A backup of a running one has a write-ahead log, which its first reader merges, as 0.1.0 does when it
exits. Read within those four seconds, or copied slowly, it has a lock file, then a database that is written for some milliseconds, and a header just before both: the
inputs of the short run. It passed, and processed a payment again. A narrower window cannot separate them, because a backup script that checks its copy at once is as fast as the run.
The contents cannot either, because a short run with `--first-sequence 1` stores payments too.

So both are refused, as in 0.3.0, once the lane has a payment that precedes the start. The false refusal costs one `--first-sequence`, whose number the error names; the false
acceptance repeats payouts. The tests are `format_1_live_backup_that_was_read_at_once_repeats_nothing` and `database_of_one_short_run_needs_a_flag_only_without_a_file_identity`.

## A directory of 0.2.0 that was restored in place

Format 2 has a file identity, which `cp -a backup/. bridge/` keeps, and one marker, which it overwrites. So two payouts were repeated. But the copy also raises the change time
of the lock file, which no consumer does. The conversion now treats the database as a copy if that time follows the stored header. `chown -R` and a rename raise the same
time, and are refused with it, for the reason above. A restore that omits the lock file and overwrites the marker is still a rollback of every marker.
The test is `format_2_counts_as_a_copy_once_its_directory_is_overwritten`.

## What cannot be detected

`cp backup/partner.db partner.db`, before this version has ever run there, is a [rollback](disk-rollback-repeats-payouts.md) of
everything that 0.1.0 has stored. The bytes, the inode, the creation time and the lock file equal those of an original that was
stopped at the backup. Only the modification time is later. But 0.1.0 uses a write-ahead log, which any later reader, such as
`payments`, writes into the database, so an original has a late modification time too. With the released binary, `payments` 5 s after
the stop set that time and the change time to its own, and removed the log. Refusing the rollback would refuse that ordinary upgrade.
`format_1_rollback_in_place_is_undetectable` shows it.

A backup directory whose lock file is old and was not copied again, as with `cp -u`, passes for the same reason: it equals a
database that was moved there once and has run since. So does a fresh copy of both files within one tick of a slow clock.
`format_1_incremental_backup_passes_as_its_original` shows it.
Once the original has been upgraded, [its second marker](confirmed-copy-paid-out-again.md) reveals both on that machine.

## Two attempts at the incremental backup

Both were measured on ext4, with 20 databases of each kind that the released 0.1.0 wrote. The table counts those that a rule calls a copy.

| rule | original | moved once, and run since | `cp -u partner.db*` | `cp -ru` of the directory |
|---|--:|--:|--:|--:|
| right answer | 0 | 0 | 20 | 20 |
| present rule | 0 | 0 | 0 | 0 |
| the lock file was created after the database | 0 | 20 | 20 | 1 |
| the directory is unchanged since the database was created | 0 | 0 | 20 | 20 |
| the same, after `payments` | 0 | 0 | 0 | 0 |

The first rule was built, and run with real bridges. It stops the ordinary upgrade of every database that was ever moved, and still misses `cp -r`, which
creates the files in the consumer's order. It was reverted. The second was evaluated from file times. It rests on 0.1.0 deleting its write-ahead log when it
stops. But every reader creates and deletes that log too, such as the `payments` with which the manual has a backup checked. After one read, a backup by
`cp -ru` has the bytes of an original that was stopped at the backup, and its file times are in the same order. No rule can refuse it and continue that original.
