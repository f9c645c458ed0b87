# `bench --finality commit` reported a false violation of P2

**Found by.** The project's own measurements.

**How it showed.** At the end of a run, a client had verified height 114 and the nodes ended at 113.

**Cause.** The check compared the heights that clients had verified with the nodes' finalized heights. A commit certificate
reaches a client about one slot before its block is finalized.

**Fix.** With that finality mode, the check counts the last commit of each node's current process, and compares the hashes of all committed blocks.

**Cost.** None.

**Test.** `committed_block_is_final_and_its_hash_is_compared`.
