# An archive takes its lost first segment for a pruned one (open)

**Found by.** A model tester of the node.

**How it showed.** Without `blocks/000000000000.log`, an archive was ready and answered `pruned` for block 1. With that file put
back, it exited, because it had deleted the index. Version 0.2.0 does the same.

**Cause.** Pruning deletes a segment before its index, so opening takes an index below the lowest segment for the rest of an
interrupted pruning. The log does not know at that time that it is an archive's.

**Fix.** Not attempted, for lack of time. Opening should keep such an index, and an archive should stop if it finds one.

**Test.** `known_issue_lost_first_segment_counts_as_pruned` is expected to fail.
