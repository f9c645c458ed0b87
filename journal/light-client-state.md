# What a light client stores, and when it freezes

## Problem

The state must stay under 6 KB with 45 seats, survive restarts, hold enough to turn a conflict into slashing evidence, and
be cheap enough that one process holds 60,000 independent copies. Two sets of 45 seats are already 5,048 bytes.

## Evidence for the finalized header

| Option | Worst-case state | Result |
|---|--:|---|
| Keep the whole finality proof | about 6.9 KB (computed) | Too large when the proof has an ancestry path |
| Keep the signers' keys with the statement | about 7.5 KB (computed) | Too large |
| Keep the statement, the bitmap and the signature, and derive the keys from a held set | 5,883 bytes | Chosen |

The signing set is held in every case but one: after a checkpoint certificate, the client has dropped it. At that moment
it has no next set, so the old one fits in the free space (5,791 bytes). The client also uses that set to verify a second,
conflicting certificate, but only until that set's own trusting period ends. Otherwise retired keys could freeze it.

The first plan tracked conflicts per kind of proof: two headers at a height, two next sets, two checkpoints. All reduce to
one relation between two headers, because the finalized header always names every set that the client holds.

## Skipping the pairing

A busy lane gets several proofs for one block. Skipping the check whenever the header is the finalized one would accept
a proof whose certificate is garbage. That is harmless, but it breaks "any changed byte is refused", which is the easiest
property to test. The client skips the pairing only if the certificate also equals the stored one: 3 µs against 1,377 µs
in the same run on a loaded machine. A gateway therefore serves one certificate per block.

## Clock

The first version checked only that a new header is not in the future, and that the state is not expired. A terminal whose
clock resets to a date before its finalized header passed both checks with a backdated header, signed by keys that had
long been retired. The client now refuses signed proofs while its finalized header is in the future. A clock that stops
inside the trusting period cannot be detected.

## Commit certificates

They are off by default. They rest on the same assumption as direct-child proofs and exist about a slot earlier, but the
customer's contracts define "final" by the direct-child rule. `Settings::finality_rule` turns them on.
