# A resumed snapshot download deadlocked

**Found by** a model tester who wrote none of the product: `disks/resumed_snapshot_download_deadlocks`.

**How it showed.** After an outage of 33 s, a joining node stayed at height 0 with all peers connected.

**Cause.** The loader's tasks waited for chunks on all threads of the ledger's pool. The resumed download verified its head chunk on that pool before
it requested any.

**Fix.** Every task that reads chunks runs on threads of its own, for accounts, lists and trees.

**Cost.** A load starts a few threads per large section.

**Test.** `reading_tasks_occupy_no_worker_thread`.

**Wrong guesses and rejected options.** Keeping only the head's verification off the pool would leave every other use of it blocked by a slow
download.
