# A locked or corrupt `positions.db` hid a rollback

**Found by.** Reading, and a model tester: `locked_positions_hide_a_rollback`.

**How it showed.** While another process had a write transaction on the file, a rolled-back bridge paid again. After any damage, a gateway stored no position until its operator deleted the file.

**Cause.** Every error was `internal`, which consumers take for a gateway without positions, even if the later position had been read.

**Fix.** A stored position is returned although the write fails. A new one under a lock gets `overloaded`, which is retried. A corrupt file is rebuilt from its readable rows, and a row that
is not validly signed is replaced. npm and C use the same route.

**Cost.** A consumer whose only gateway is locked waits for the lock, which the log names. The positions between the first and the last damaged page are lost until their consumers write again.

**Tests.** `locked_database_hides_no_position`, `file_that_is_no_database_is_replaced`, `damaged_row_is_replaced` and `damaged_page_loses_only_its_positions`, all seen failing.

**Rejected.** Holding an exclusive lock: an idle `sqlite3` shell would then keep a restarted gateway from opening the file.
