# An index run of another log makes an intact log look corrupt

**Found by.** A model tester of [the check of a run's secret](restored-index-hid-receipts.md).

**How it shows.** Two backups go to one directory, and the gateway loses its disk between them. After a restore, it can exit with "is corrupt at offset" for
an intact log file. Deleting `receipts/index/` repairs it, and loses nothing.

**Cause.** The old run's positions lie inside the records of the new log. The check finds no readable receipt to compare, and keeps the run. Recovery
then continues at its end, inside a record.

**Fix.** A misplaced read fails as a corrupt record does. So if no sample of a run is readable, the check reads the segment from its start. If an intact record spans
the run's end or its first sample, the run is deleted and rebuilt. Real corruption ends that scan, and keeps the run.

**Rejected.** Deleting every run without a readable sample starts a rebuild that stops at real corruption, where a gateway now serves its other receipts. Rebuilding only
when recovery reports corruption misses a foreign run that is not the last, which hides receipts without any error.

**Test.** `run_of_another_log_is_rebuilt`.
