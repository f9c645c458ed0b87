# Receipts of 0.2.0 escape the fork check after 4,096 empty blocks (open)

**Found by.** A model tester of nodes and gateways.

**How it shows.** An abandoned fork has transfers, and then 51 minutes of empty blocks. Its gateway of 0.2.0 is upgraded, and resyncs with `receipts/` kept.
It is ready, and reports all 60 abandoned transfers as final.

**Cause.** Version 0.2.0 records no block ID, so the check compares the receipt roots of the last 4,096 blocks. Empty blocks have one root on both forks.

**Why it is open.** No fix was built, for lack of time. Comparing the newest blocks that have receipts should work. It needs a backward search through the log,
and headers that can be older than the node's, and neither was tested.

**Test.** `known_issue_quiet_fork_escapes_the_fork_check`.
