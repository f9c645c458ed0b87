# A node that loads a peer's snapshot holds two ledgers (open)

**Found by.** The project's own records. A model tester of stress measured it.

**How it showed.** With 10 million accounts and no load, the peak memory rose from 1.9 GB to 3.6 GB. A validator is documented to
need 4 GB.

**Cause.** A snapshot is verified by building its ledger, and the old ledger stays until that has succeeded.

**Fix.** Not attempted yet. It needs a verifier that hashes the accounts without storing them, and a way to release the old state,
which the mempool, the gateway and the ledger's thread all hold. Dropping the old ledger before the verification would let any
peer disable the node.

**Test.** `known_issue_snapshot_of_a_peer_is_loaded_beside_the_ledger` is expected to fail.
