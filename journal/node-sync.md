# How a node catches up

## Who moves the ledger

Consensus finalizes blocks while sync downloads them, so two writers want the same ledger and log.

| option | verdict |
|---|---|
| Stop consensus for the whole sync | A peer's false claim of a higher block would silence a validator |
| Lock the ledger per block | Consensus would see results of a ledger that has moved since it asked |
| **Download and verify in the background; the driver applies one range at a time** | Consensus pauses only for data that a quorum has signed. A range aims at 100,000 transactions, which bounds the pause and the memory |

A range ends at a stored proof and never crosses a term's root, so one known set verifies it. The verifier is the light
client, not a second implementation.

## Blocks or a snapshot

A validator takes a snapshot when it is more than 500 blocks behind. A gateway takes blocks whenever a peer retains them,
because a snapshot leaves a gap in its receipts. A snapshot is loaded, and so checked against the state root, while it
streams to disk, and replaces the ledger only afterwards. A node briefly holds two ledgers.

Headers and term records are backfilled *before* the snapshot, not in the background. The stores are then always
contiguous, and no reader has a "not yet" case. The cost grows with the chain's age: 348 bytes per block, 14.6 GB per year.

## No trusting period

A node accepts a proof of any age, because it must restart after a halt of any length. A node that starts from a state
older than the unbonding period and hears only from an attacker with a quorum of retired keys can be led onto a false
chain. That fools no light client, and such a validator is fenced. The node logs a warning and sets a gauge when it syncs from a state
older than the trusting period. `/health` and `/ready` ignore it: every new node of an old chain starts that way, and nothing
on the node can tell when the operator has compared hashes.

## Mistakes

- **A restarted node served none of its stored blocks' batches.** They were in the driver's table, and requests read the
  pool. After a restart of everyone, two of four seats had voted for a block that the other two could never execute, and
  the chain stalled for good. The simulator has its own driver and could not see it; the history checker found it in
  three runs. The pool now indexes every batch that anything holds, by weak reference, so the two cannot differ.
- **A peer that served one block just inside each timeout kept the sync for ever.** Found by reading. A peer now has 8 s of
  allowance against twice the chain's speed.
