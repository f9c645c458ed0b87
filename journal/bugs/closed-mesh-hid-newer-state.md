# A closed mesh kept a restored founder from learning that its state was old

**Found by** a model tester who wrote none of the product: `validators/closed_mesh_lets_old_disk_fork_chain`.

**How it showed.** A founder was rolled back to when it had the only seat. It refused the running validators as unlisted, and finalized a second
chain.

**Cause.** The filter came from the old state, and so excluded exactly the peers that could correct it.

**Fix.** Until its wait at start ends, a validator admits every peer to a restricted session. The network drops each outbound message of such a
session except lease requests and sync requests, so one check covers consensus, the mempool and the loading server. The answers are verified as in an
open mesh.

**Cost.** A stranger can send a starting validator what it could send in an open mesh, and learns its vote key and last final block. A listed gateway
that connects while the ledger loads reconnects once.

**Test.** `restored_founder_of_a_closed_mesh_catches_up_from_a_peer_that_its_state_does_not_list` and
`restricted_peer_receives_only_allowed_messages_until_the_restriction_ends`.

**Wrong guesses and rejected options.** Opening the mesh during the start would serve all blocks to strangers. Asking only for the key's statements
fails once the peers have restarted, because they keep those in memory.
