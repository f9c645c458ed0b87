# Receipts of 0.2.0 escape the fork check after 4,096 empty blocks

**Found by.** A model tester of nodes and gateways.

**How it shows.** An abandoned fork has transfers, and then 51 minutes of empty blocks. Its gateway of 0.2.0 is upgraded, and resyncs with `receipts/` kept.
It is ready, and reports all 60 abandoned transfers as final.

**Cause.** Version 0.2.0 records no block ID, so the check compares the receipt roots of the last 4,096 blocks. Empty blocks have one root on both forks.

**Fix.** It also compares the last 4,096 blocks that have receipts. The empty ones stay, because the true chain can have transfers at their heights.

**Cost.** The first start reads the log backwards until it has found those blocks. A store that 0.3.0 has already continued has a block ID, and is not compared again.

**Test.** `fork_check_compares_the_receipts_before_many_empty_blocks`.
