# History checker

## Problem

`bench` checks the promises with the product's own types, verifier and status flags. A mistake in any of them is on both
sides of that check. The checker has to be independent, and fast enough for ten minutes at 3,000 transfers per second.

## Independence

It was written from the three documents and the test vectors, without reading Rust. All 63 vector tests passed on the
first run, and so did the replay of the first real history, so no document needed a correction. The BLS library is
`py_arkworks_bls12381`, which does not use blst. It was fast enough, so `py_ecc` was not measured.

## What to sample

The plan was to verify a sample of the payment proofs. That was unnecessary: all terminals receive the same few
certificates, so memoizing the quorum check leaves only SHA-256 work per message. It also would have been weaker,
because an ancestry proof can only be judged against the state that all earlier messages gave that terminal.

A receipt that is proven for a header of the replayed chain equals the replayed receipt. So the workers need only the
list of block hashes, and run beside the sequential replay.

State roots and Ed25519 signatures cannot be shared like this, and are sampled above 32 MiB of blocks. A wrong state
persists, so the last root covers the blocks before it. Checking every root of a large chain was not measured.

A history of 600 s, with 1,796,276 transfers, 1,000,000 accounts, 9 validators and 588,295 proofs (2.3 GB), took 108 s
and 216 CPU seconds with 8 workers, on 32 cores with a load average above 110.

## Who is up

| Option | Result |
|---|---|
| believe `is_caught_up`, `is_fenced` and `is_quorum_reachable` | rejected by design: a bug that clears a flag would switch P4 off |
| count every running process | rejected by design: P4 excludes nodes that are syncing or fenced |
| derive it from faults and heights; flags can only add nodes | chosen |

Each validator counts toward the quorum only after 3 s of being up. One rule then gives both "the bound applies from 3 s
after reconnection" and "finality resumes within 3 s", also when one node returns just before another dies.

On one stall the checker reported a violation from 88.5 s, and `bench` from 117.2 s. In a run with 45 validators it found
two resumed nodes that claimed to be caught up while more than 3 s behind, which `bench` accepted.

## What it found

**A permanent stall after a restart of everyone.** Three of eight runs with random faults froze (4, 7 and 10 seats). The
first guess was a split vote at the handoff, because each froze just below a root. The first run's cause, whose
symptoms the others share, was in the node: it did not serve the batches of unfinalized blocks that it had restored from disk, so a validator without such a
block could never vote for it. Two runs with 31 restarts each, which were meant to reproduce it, did not; random faults
did. After the fix, two of those seeds and a new one ran 180 s each, with 311 fault events, without a violation.

**Stalls of 3 to 5 s on an overloaded machine** (load average about 180), after a quorum had been paused for 11.6 s at
3,000 transfers per second. Executing the backlog's blocks took up to 0.5 s each, and slots passed without a quorum of
votes. The limits were left as they are. This was not repeated on an idle machine.
