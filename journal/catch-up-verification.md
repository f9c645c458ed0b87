# Verifying 1,728 handoffs in half of Tendermint's time

## Problem

With `replace` churn no set's quorum outlives one election, so a client verifies every handoff. The target is half of
Tendermint's sequential time, 2.4 MB and 256 KB of heap. One BLS check costs about as much as Tendermint's whole update.

## Signature batching

blst alone, 45 distinct messages, signature decompression included, thread CPU time, two rounds. The machine was loaded,
which slowed everything by about 1.7. Every option also pays 240 µs per step to decompress 15 keys.

| Option | µs per step | Each signature valid by itself |
|---|--:|---|
| One by one | 1,566, 1,581 | yes |
| blst's randomized batch, 128-bit weights | 926, 883 | yes |
| The same, 64-bit weights | 764, 747 | yes, with a secret random source |
| 128-bit weights from a hash, multi-scalar multiplication | 758, 748 | yes |
| The same without per-signature subgroup checks | 684, 691 | up to a small-order point |
| **Sum of the signatures, distinct messages** | 549, 536 | no |
| The gateway sends only the sum | 508, 506 | no |

The sum measured 0.33 to 0.42 of Tendermint's time end to end. Hash weights would add about 26%, which crosses 0.5 in the
worst of those runs. The verifier has no random source, so 64-bit weights could be searched offline.

Summing is the IETF `AggregateVerify`. It is sound with attacker-chosen keys, which a forged step can introduce, provided
that the messages are distinct. blst does not check that, so `SignatureBatch` does, and each step must raise the term. The
price: a gateway can add a point to one signature and subtract it from another. Every statement is still truly signed, but
such a signature is useless as evidence. So a page that conflicts is verified again one by one before it freezes a client.

Sending only the sum would save 5% of the time and 7% of the bytes, and needs a second encoding of both step types. Not taken.

The node first planned to use this batch for a block's checkpoint signatures. That would have been a bug: gateways later
aggregate subsets of them, so each must be valid alone. `verify_each_signature` uses hash weights for that.

## Page size

| Limit | Round trips | Peak heap of the SDK |
|---|--:|--:|
| 64 KiB | 39 | 259,341 bytes |
| **48 KiB** | 53 | 230,659 bytes |

The guess was that 64 KiB fits easily. But a one-step catch-up already peaks at 97 KB with its runtime and HTTP client,
and the raw page and the decoded page are alive together.

## Planning

Scanning back from the head for the furthest signed checkpoint reads every term for every step under `replace`: 1.5
million reads (computed). The planner tries the three latest terms, then searches exponentially forward from the client's
set and bisects. A quorum's availability is not strictly monotonic, so this can miss a longer step, which costs only bytes.

## Tendermint

With a one-third trust threshold, Tendermint's skipping crosses `pool` in one step too, in less CPU time than ours (1.5 to
2.6 ms against 3.9 to 5.0 ms, ours with HTTP). It accepts a header that just over a third of the trusted set signed. At our
threshold of two thirds it falls back to nearly every block, and bisection makes it twice as slow as sequential.

`tendermint-testgen` did not finish 1,728 blocks in 25 CPU-minutes, because it derives every key again for each vote. The
comparison signs its blocks directly.
