# The ledger's rules of protocol version 2

Four faults could be fixed only by changing which blocks are valid or what they do: a lag above 3, payments to keys that
anyone can spend, a seat that finalizes alone, and two copies of a payer that both pay. Released terminals must keep
verifying, so no header, receipt or account record could change its bytes. Nothing here was chosen by a benchmark; the
figures are arithmetic.

## Marking a new chain

The genesis header has version 1 on every chain, because released verifiers rebuild it. A new chain must still tell its
nodes that it has no upgrade window.

| option | verdict |
|---|---|
| a field or a format version in the genesis document | released verifiers refuse the document |
| format 2 of the allocations file (the first plan) | the chain ID does not cover the file's version, so two nodes could disagree, and a node that starts from a snapshot has no such file |
| **`allocations_hash` is hashed once more, with another tag** | the chain ID commits to it, the file is unchanged, and the check costs one hash of 33 bytes |

After genesis, the marker is the presence of the lag state under `system_hash`. So a snapshot carries it, and a state without
one hashes exactly as before: the test vectors of version 1 did not change.

## The lag rule is one function

Consensus has to know whether a block may have a child before the ledger executes one. `LagState` is therefore in
`tilbury-types`, and both call it. An upgraded chain starts with `recorded_final_height` 0, not with what its version 1 blocks
recorded: a node that loads a version 1 snapshot cannot know that value.

## Executing once per salt

| option | verdict |
|---|---|
| a new action, `TransferOnce` | explicit, but a payer would have to know the chain's version before it signs, and every `match` on an action grows |
| a second table with its own snapshot section and digest | the replay window already is such a table |
| an 8-bit salt prefix | one in 256 released programs with a constant salt would stop paying |
| **a 16-bit salt prefix, and entries in the replay window** | one in 65,536; 48 bits remain, so 20,000 random salts of one sender collide with a probability of 7e-7, and a collision is a failure receipt |

A lookup in the replay window needs the entry's expiry second, which the second copy of a payer does not know. Rounding the
expiry up to 5 minutes makes that at most five lookups, and keeps a salt for 15 to 20 minutes. Rounding to 15 minutes would need two
lookups and half as much memory again.

The second transfer gets a failure receipt and pays its fee. Skipping it would be free for the sender, which lets anyone fill
blocks, and the losing payer would have to wait for the expiry to learn the outcome. Only a success uses a salt, so a row that
lacked funds can be paid later.

## Capped weight

A fixed cap, such as 30% of the total, does not hold: capping lowers the total, and two large seats then exceed a third again.
The cap is instead the highest value `c` with `sum(min(stake, c)) > 3c`. The left side is concave, so a binary search finds it.
It only guarantees that any one seat can fail: one large seat of five, plus any other, still stops finality.

A set that an election keeps, because too few of the new one are ready, is not capped. If its large seat is the only one
running, capping it would halt the chain with no election left to repair it. The set of term 0 is in the genesis document, so
the ceremony refuses a seat above the cap.

## Operations

The first idea was that every operation of a version 2 block must have an effect. But a proposer selects operations at its
parent's time and executes them at its own, and a key can stop being slashable in between: an honest block would be invalid. The rule
is weaker and has no such race. It allows only registered keys, and at most 2,176 of them, which is 91 ms of decompression at
42 µs each. It also replaces the proposer's limit of 512 KiB.
