# `signer recover` forked the chain while its holders were loading

**Found by** a model tester of incident procedures.

**How it showed.** After a power failure, two wiped validators and one that was behind recovered at height 7 "with 4 connected
nodes". The two nodes that held height 14 were still loading their ledgers.

**Cause.** A loading node accepted sessions and said nothing. The recovery needed only a quorum of answers, and printed the number
of sessions.

**Fix.** Every seat and every connected node must answer, or the command fails and names them. It prints the block and the number
of answers. A loading node also claims its height and serves its blocks (`loading_server.rs`).

**Cost.** With a seat down, a recovery needs `--final-block`.

**Test.** `silent_seat_or_connected_node_prevents_a_recovery_without_the_final_block` and
`node_that_is_loading_its_ledger_supplies_its_blocks_and_prevents_a_recovery`.

**Wrong guesses and rejected options.** The first fix changed only the command. That left the same fork, by reasoning, for a
quorum with old disks, which needs no command. So loading nodes now serve.
