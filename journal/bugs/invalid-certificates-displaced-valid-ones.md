# Certificates of 8 invalid blocks halted the chain

**Found by** a model tester who wrote none of the product: `validators/invalid_certified_blocks_halt_chain`.

**How it showed.** Five of 17 seats had invalid blocks certified and disconnected. The honest quorum never ended that round.

**Cause.** Seats ack before they execute, so an invalid block can be certified. Those certificates stayed among the 4 lowest and 4 highest waiting
ones. The acks of a valid block between them were not aggregated, and their retransmissions were not new to the pool.

**Fix.** Quorums of rejected blocks have a limit of their own, a quorum of an executed block is always admitted, and the round's complete acks are
aggregated again whenever quorums are applied.

**Cost.** One pass over the round's acked blocks per step, and up to 32 more held certificates of each kind.

**Test.** `rules/pending_quorums.rs`.

**Wrong guesses and rejected options.** A separate limit alone misses acks that complete while the invalid blocks are still executing. Dropping
rejected certificates would let a peer have each block fetched and executed again.
