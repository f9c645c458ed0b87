# An index run of another log makes an intact log look corrupt (open)

**Found by.** A model tester of [the check of a run's secret](restored-index-hid-receipts.md).

**How it shows.** Two backups go to one directory, and the gateway loses its disk between them. After a restore, it can exit with "is corrupt at offset" for
an intact log file. Deleting `receipts/index/` repairs it, and loses nothing.

**Cause.** The old run's positions lie inside the records of the new log. The check finds no readable receipt to compare, and keeps the run. Recovery
then continues at its end, inside a record.

**Why it is open.** No fix was built, for lack of time. A misplaced read fails as a corrupt record does. Deleting every such run would start a rebuild
that stops at real corruption, where a gateway now serves its other receipts. A fix must read the segment from its start to tell the two apart.

**Test.** `known_issue_run_of_another_log_makes_an_intact_log_corrupt`.
