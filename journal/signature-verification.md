# Verifying 140,000 signatures a second on four cores

## Problem

The first capacity run (45 validators on 4-core machines, 1 million accounts) reached 129,600 transfers/s with 91% of
slots filled, and a p99 of 5.7 s among the verified ones. A validator used 2.5 cores. In its profile, `pow2k` alone was 34%
of the machine: the square root in point decompression, twice per signature.

The wrong guess was that curve25519-dalek's AVX-512 backend had settled this. It vectorizes the multi-scalar
multiplication only. Decompression stays scalar, and is then most of the cost.

## Options

| option | verdict |
|---|---|
| Cache the decompressed keys of busy senders | Saves under a third of the decompressions, and needs our own batch equation |
| Send each point's x coordinate as a hint | 64 more bytes per transfer, and dalek cannot build a point from coordinates |
| `ed25519-simd` | Needs AVX-512 at compile time, and builds must run on any x86-64 CPU |
| **`commonware-cryptography-curve25519`** | Decompresses eight points at once, detects the CPU at run time, follows ZIP-215 |

µs per signature, distinct senders, best of five on a busy machine:

| group size | 1 | 4 | 16 | 64 | 512 | 2,048 |
|---|--:|--:|--:|--:|--:|--:|
| ed25519-zebra, IFMA backend | 34 | 25 | 23 | 24 | 18 | 18 |
| commonware | 142 | 38 | 11 | 8.4 | 7.5 | 5.2 |

## Choice

Commonware for groups of 12 or more on CPUs with IFMA, and zebra otherwise. Its API signs `length || namespace || message`
and has no raw form. Our message is `6 || id`, which is that string with the first six bytes of the ID as the namespace, so
no format changed.

The crate calls itself alpha. Clients, single checks and other CPUs still use zebra, so a disagreement would split the
validators. Two tests compare the libraries on every changed byte, and on small-order and non-canonical points.

## Gain by itself

| load | without | with |
|---|--:|--:|
| 3,000/s, cores per validator, side by side | 0.156 | 0.126 |
| 140,000/s, cores of the verifier threads in `top` | 1.84 | 0.60 |

On CPUs without IFMA nothing is gained, and a validator needs about 0.18 cores at 3,000/s.

Release 0.6.0 replaced this library with [our own back ends](signature-back-ends.md).
