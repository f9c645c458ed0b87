# A node that loaded a peer's snapshot held two ledgers

**Found by.** The project's own records. A model tester of stress measured it.

**How it showed.** With 10 million accounts and no load, the peak memory rose from 1.9 GB to 3.6 GB. A validator is documented to
need 4 GB.

**Cause.** A snapshot was verified by building its ledger, and the old ledger stayed until that had succeeded.

**Fix.** The download only verifies. Accounts arrive in the order of their shards, so the verifier is the ordinary loader, which
frees each shard once it has its hash. The mempool, the API and the ledger then release the old accounts, and the ledger loads the
verified file. An invalid snapshot therefore still costs the node nothing. Nothing is released if the ledger could skip the
snapshot because it has executed that height. A node without a ledger keeps the single pass.

**Cost.** A node with a ledger reads and hashes the snapshot twice. During the second pass its API answers `not_caught_up` for
account and governance state. With 490,000 accounts, the peak was 1.08 to 1.09 times that of a start in three runs. It was not
measured with 10 million.

**Test.** `snapshot_of_a_peer_is_not_loaded_beside_the_ledger`, which was an expected failure before. The ledger's snapshot tests
require the same verdict from the verifier and the loader.

**Wrong guesses.** Applying the snapshot to the old ledger as a difference looked simpler. But the undo log keeps every changed
account while a reader holds the old state, and a node that needs a snapshot has usually missed a change of most accounts. Serving
the emptied state would have been wrong too: the gateway would have said that the chain has no governance state yet.
