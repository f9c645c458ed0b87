# How a node catches up

## Who moves the ledger

Consensus finalizes blocks while sync downloads them, so two writers want the same ledger and log.

| option | verdict |
|---|---|
| Stop consensus for the whole sync | A peer's false claim of a higher block would silence a validator |
| Lock the ledger per block | Consensus would see results of a ledger that has moved since it asked |
| **Download and verify in the background; the driver applies one range at a time** | Consensus pauses only for data that a quorum has signed. A range aims at 100,000 transactions (but [at least 4 blocks](node-threads.md#catching-up-at-a-high-rate)), which bounds the pause and the memory |

A range ends at a stored proof and never crosses a term's root, so one known set verifies it. The verifier is the light
client, not a second implementation.

## Blocks or a snapshot

A validator takes a snapshot when it is more than 500 blocks behind. A gateway takes blocks whenever a peer retains them,
because a snapshot leaves a gap in its receipts. A snapshot is loaded, and so checked against the state root, while it
streams to disk, and replaces the ledger only afterwards. A node briefly holds two ledgers.

Headers and terms were first downloaded *before* the snapshot, so that the stores were contiguous and no reader had a "not yet"
case. That cost 14 to 19 minutes per year of chain; [bounded-history.md](bounded-history.md) replaced it.

## The trusting period

The first release accepted proofs of any age, because a node must restart after a halt of any length, and only warned. A wiped
validator that heard only retired keys then followed their chain, signed its checkpoint, and was slashed on the true one.

| option | verdict |
|---|---|
| Warn, and set a gauge | What the first release did. The signature has left before anybody reads the warning |
| Refuse every state older than the trusting period | After a long halt all operators would have to act at once, with nothing to compare |
| **Bound the chain that an old state may follow, and require a named block at genesis** | A halt adds no blocks, so a stale node follows at most a trusting period's slots of them, and resumes unattended. A node at an expired genesis has no chain of its own, and waits |

With a named block, every downloaded page must lead to it by an ancestry proof *before* it is stored. Checking only on arrival
at that height would let a false chain fill the disk first.

## A state machine instead of async code

The first sync was async code that the simulator only modelled. Its faults were all of one kind, a fixed deadline or size applied
to a transfer of unbounded size: 4 s per snapshot chunk, 16 MiB per response. Responses are now fragments of 64 KiB, timeouts
measure the silence between them, and a slow peer is overtaken by a hedged request instead of being timed out.

## Mistakes

- **A restarted node served none of its stored blocks' batches.** They were in the driver's table, and requests read the
  pool. After a restart of everyone, two of four seats had voted for a block that the other two could never execute, and
  the chain stalled for good. The simulator has its own driver and could not see it; the history checker found it in
  three runs. The pool now indexes every batch that anything holds, by weak reference, so the two cannot differ.
- **A peer that served one block just inside each timeout kept the sync for ever.** Found by reading. A peer now has 8 s of
  allowance against twice the chain's speed.
- **A gateway planned with a snapshot that no longer existed.** It waits 2 s for a peer that retains more, and then takes the
  oldest snapshot, which loses the fewest receipts and is also the next to be pruned. With a snapshot every 2 s it failed for
  ever. The in-memory tests had peers that never change; real processes found it. The node now asks again after the wait.
- **Four ways to take more than 6 s for 40 blocks**, in about 20 of 200,000 simulated seeds. The sources of a sync were fixed at
  its start, when a restarted node has one peer. Any byte from a peer postponed the hedge from 0.5 to 2 s, to spare a slow link,
  so a peer that withheld one small answer cost 2 s per range; now only 16 KiB do. An overtaken peer stayed among the first four.
  And a node waited 4 s for one silent peer after all others had said that the blocks were pruned.
