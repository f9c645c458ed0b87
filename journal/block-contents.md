# What a block contains, and what makes it invalid

These choices fix stored bytes, so they were made before any other code. They rest on arithmetic, not on measurements.

## A batch with a bad signature

| option | cost |
|---|---|
| Skip the badly signed entry | Everyone who executes must verify, to know what to skip: gateways, a restart, a syncing node. At 10 µs a signature that is 6.8 s for 300 blocks at 3,000/s, and 1.4 cores on every gateway at 140,000/s |
| **The block is invalid** | A proposer must verify a batch before naming it. An attestation then vouches for the signatures, so gateways, restarts and sync verify none |

A badly signed entry consumes no ID either way. The price of the second option is that a block can be acked and then turn
out invalid. Consensus had to handle that anyway, for a wrong receipts root.

## Checkpoint signatures, fence nonces and evidence

As transactions they would need an account, a fee and a hot Ed25519 key on every validator, next to the cold owner key.
They are *operations* instead: a second list in the body, authorized by the vote key. A separate list is also the simplest
form of the block space that is reserved for them.

Evidence is one shape, a pair of statements with lists of signers. It covers a double vote by one key and two conflicting
attestations from a frozen light client alike: the offenders are the intersection.

## The replay window

Rebuilding it from the receipts of the last five minutes means that a snapshot is not enough to start: a wiped node also
downloads 400 blocks of receipts, 170 MB at 3,000/s. Committing the window in the state root makes a snapshot
self-contained, for 16 bytes per transaction. `ledger-replay-window.md` has the structure.

## The size of a handoff

The worst case of catch-up allows 2.4 MB / 1,728 = 1,389 bytes per handoff. A header (348), a whole attestation (194) and
15 changed seats (870) are 1,412. The attestation's source is the header itself and its target height follows from it, so
a proof carries only the term, the child's hash and the signature. That fits, and a proof whose attestation is about
another block cannot be written down.

Rejected: hashing the parent hash outside the header, so that a proof would show the parent link structurally. A node
could then prove nothing from an attestation until it also held the child's header, and honest voters check that link.

## The chain ID in a transaction

The ID covers the whole chain ID, so a foreign transaction fails its signature check. That error does not name the cause.
Four bytes of the chain ID on the wire do, for 2% of a transfer's size.

## Which validator a peer is

Mapping network keys to seats through the on-chain records makes every connection depend on the node's height. A peer
signs its network key with its vote key when it connects instead. That costs one pairing per new peer, and works for a
node that is weeks behind.
