# What following the runbook changed

The operator commands and the node's recovery paths were first run by the tests in `crates/tilbury/tests/operations`, which
use the documented commands and the files of `deploy/`. This file records the decisions that came out of that.

## Blocks or a snapshot

**Problem.** A test started an archive node on a chain of ten blocks, and its log said `downloading a snapshot`. Sync asked the
nearest peer for blocks and, if that one had pruned them, took the same peer's snapshot. For a validator that is harmless. For a
gateway it leaves a permanent gap in the receipts although other peers hold the blocks, and the nearest peer lacks them
whenever it has itself just loaded a snapshot. On an archive, the reset of the log deletes every earlier block.

| option | result |
|---|---|
| Ask all peers that consensus names, then take a snapshot | not enough: a sync starts at the first claim, when one peer may be connected |
| Never take a snapshot on a gateway | a gateway beyond every peer's retention would need an operator |
| Wait 2 s, ask every connected peer, then take a snapshot (chosen) | costs a gateway 2 s only when the first peers lack the blocks |

An archive that holds blocks refuses the snapshot and logs why, because its blocks may be the last copy.

## When a wrong vote key is an error

**Problem.** The start failed if the loaded ledger recorded another vote key for the node's network key. But the runbook for a
jailed validator is to stop the node, rotate the key and start it. Its ledger then ends before the rotation, so it could never
start again. The same held for a wiped node that starts from the genesis allocations.

| option | result |
|---|---|
| Fail only if the local state is recent | wrong: a state from a second before the rotation is recent |
| Only warn | a validator with a wrong key looks healthy and never votes |
| Fail at once before the genesis time, and otherwise after 4 slots of being caught up (chosen) | on a stalled chain that the node cannot catch up with, there is only the warning |

A configuration without `vote_key_file`, on a validator's network key, now fails in the same way.

## Signer moves

`signer export` wrote the file and then fenced the node, so a crash between the two left two usable copies. It now fences
first; a failed write then costs one term. `signer import` treated a corrupt file like a missing one, which replaced unknown
watermarks with possibly lower ones. It now keeps such a node fenced.

## A lying peer in `signer recover`

**Problem.** The command refused if any report held an attestation of a term whose set the node lacked. It could not verify that
attestation, so any peer, even one without a seat, could keep a halted chain halted.

| option | result |
|---|---|
| Skip the attestation | a node that really is behind would recover with an old set's quorum and without the highest attestation |
| Skip it, and don't count the peer | a quorum of lagging or lying members of the old set would outweigh an honest peer that shows the truth |
| Ask the peer for the first handoff proof that the node lacks (chosen) | a valid proof is a refusal; otherwise the peer counts as silent |

An invalid signature was skipped before, while its sender still counted towards the quorum. It now makes the peer silent too.

## The frozen bridge

The procedure had been tested against mock gateways only. It was then followed on a devnet that two of four validators forked by
running twice, with one gateway on each side. Freezing and the import worked. The rest did not:

- **A bridge that had paid more on the abandoned chain than the continuing one had received printed `current`, and would have
  skipped the next payments without a word**: its counter was 6 and the lane's 3. Lowering the counter would pay a sequence
  number twice, and refusing to start would stop a bridge that only has to wait. It now warns, and the runbook has the operator
  use up those numbers, and list the real payments among them.
- **Slashing worked only by luck.** It did in the run by hand, where both chains were at the same height. In the test that
  repeats it, the second gateway was ahead, proved the block with its newest certificate and an ancestry proof, and
  `export-evidence` failed with `the two signed statements break no slashing rule`. A gateway now answers `?height=` with the
  block's own certificate, if that is of the current term.
- The runbook compared `block_hash`, which `payments` prints only with `--json`, and did not say with what.
- `light sync` moved a state from one chain to the other without complaint, as it must while both have the same set. So "a state
  that follows that chain" was not something that an operator could know without comparing hashes.
- The import refused a checkpoint below the bridge's height, which the runbook did not mention.
- `export-evidence` did not name the offenders, and a second submission failed with a message that looked like bad evidence.

## Alerts and the systemd unit

Prometheus 2.42 loaded the two example files, and scraped a devnet of four validators and a gateway. No alert was pending while it
was healthy. After two validators were killed, `TilburyFinalityStalled` fired in 26 s, and `TilburyNodeDown` and
`TilburyQuorumAtRisk` had fired 45 s later. All three had ended 20 s after the restart.

`systemd-analyze verify` exits with 0 for a misspelled key, so `scripts/check-deployment` fails on its messages too. The unit has
not run under systemd. Under `strace`, a validator and a gateway made no system call outside its `@system-service` filter.

## Wrong guesses

- The first pruning test compared a validator's log with a follower's, and failed at 51,092 bytes against a bound of 50,563. A
  validator also stores its consensus state: 2.5 kB per block against 1.3 kB in the fixture. The reference is now an archive
  validator, with the same formula.
- A UTC-only `genesis_time` looked like the safe choice. An offset is not ambiguous, so it is now applied; a time without one is
  still refused.

## A wiped node with 10 million accounts

Two early runs at nice 10, on a machine with a load average near 200, did not show a catch-up within 60 s. In the first, the node
had not caught up after 68 s. In the second, it got a fifth of a core, and was caught up after 153 s, with 35 s of CPU time. A later
figure of 10.8 s did not say whether the node had loaded a snapshot.

Five wipes at normal priority, with a load average of 30 to 80, each logged `downloading a snapshot`. With a snapshot every 100
blocks, a validator took 29 s and a gateway 33 s. With the default of 1,000, validators took 32 and 44 s and a gateway 36 s.

A validator spends 13 to 15 s of that on the genesis allocations, which it then replaces with the snapshot. The runbook therefore
advises removing `allocations_file`; the node could skip it by itself when a peer offers a snapshot. The worst case, a snapshot
that is 1,000 blocks old, was not measured: the oldest was 572 blocks old at the wipe.

## Command times

Every command that reads a file was timed with 100, 50,000 and 500,000 rows, and all grew linearly. The slowest was a terminal with
a backlog of 500,000 payments: 51 s, of which 30 s were system time. The first guess was its fsync per 64 payments. `strace` showed
813 fsyncs and 150,012 `brk` calls for 50,000 payments: `UPDATE ... RETURNING` makes SQLite build and free a temporary table, and
glibc returned that memory to the kernel each time. The statement now checks the number of changed rows.

| three alternating runs, load average about 75 | wall time | CPU time |
|---|--:|--:|
| with `RETURNING` | 72, 49, 60 s | 48, 45, 50 s |
| without | 28, 25, 18 s | 16, 14, 11 s |
