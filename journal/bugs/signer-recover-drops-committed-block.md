# A recovery replaced a block whose commit certificate had been served

**Found by** a model tester of incident procedures.

**How it showed.** A bridge with `--finality commit` paid out, all nodes lost power, and three of four disks were lost. The chain
resumed with another block at that height.

**Cause.** The gateway served the certificate from memory, and never stored it.

**Fix.** A gateway serves a commit certificate only once it is on disk with its block. A recovery waits until it has every peer's
decided block and round.

**Cost.** A commit proof waits for one fsync.

**Test.** `gateway_stores_its_quorums_before_it_serves_a_commit_certificate`.
