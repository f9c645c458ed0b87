# A handoff proof was never stored after an interrupted snapshot download

**Found by.** A model tester of storage.

**How it showed.** A gateway was restarted during a snapshot download, and then caught up by blocks. It answered `pruned` for one
handoff until its next restart.

**Cause.** The offer check stores the snapshot's set without its handoff. `archive_block` dropped a proof whenever the set was
stored.

**Fix.** `derive_term_records` offers the proof of every block between an election and its root, and the archive keeps the first.
The disk store and the memory store no longer have a test of their own.

**Cost.** A set difference is computed for each block of the switch delay.

**Test.** `handoff_is_stored_although_an_interrupted_download_has_stored_its_set`.

**Wrong guesses.** Testing only for a stored handoff looked sufficient. After a snapshot the current term lacks its handoff too,
so the proof of an ordinary block would have been stored as one.
