# Signatures on a CPU without AVX-512

## Problem

On 45 machines with AMD EPYC (Zen 3), signatures took 71% of a validator's CPU time: 17 of 24 µs per transfer ([full size](full-size-0.5.0.md)). A surge to 250,000/s on four cores needs at most 12.
The [earlier choice](signature-verification.md), commonware's curve crate, gains nothing without AVX-512 IFMA, and most rented CPUs lack that. With ed25519-zebra, 9 of 15 µs are the two square roots of a signature.

## Options

These figures are from a prototype, on one busy Zen 4 machine with AVX-512 hidden. They are µs per signature, the best of three runs, for distinct senders.

| library | µs | ZIP-215's 196 vectors | verdict |
|---|--:|--:|---|
| ed25519-zebra 5 on curve25519-dalek 5 | 15 | 196 | Kept for single signatures, small groups and every rejection. Dalek cannot import coordinates. |
| a fork of dalek that imports coordinates | at least 6.7, with hints | 196 | A fork to maintain, and still slower. |
| commonware 2026.10 | 20 | yes | It has no AVX2 back end and no hints, and its curve module is private. |
| arkworks 0.6, with hints | 17 | ours to write | No faster than zebra without hints. |
| aws-lc-rs; crrl; libcrux | 36; 34; 70 | 8; 64; 8 | No batches, and other rules. |
| fiat-crypto with hints | 11 | 196 | Our portable back end. |
| ADX assembly with hints | 5.0 | | Slower than AVX2, and it cannot be proven by running it symbolically. |
| **fiat-crypto and our vector arithmetic, with hints** | **3.8** | 196 | Chosen. |

| idea | figure | verdict |
|---|---|---|
| Both x coordinates as the hint | 0.1 to 0.2 µs faster than their mean, for 32 more bytes | Rejected. |
| The x of R, and a cache of keys | No better than the mean, even with free look-ups. 26% of the senders miss a cache of 64 MiB. | Rejected. |
| Only a cache of keys | 0.5 to 0.7 µs, because a group coalesces equal keys anyway | Rejected. |
| Batch-affine additions | 45 instead of 55 ns, without conversion and scheduling. A payer can choose points that hit its special cases. | Rejected. |
| Weights of 62 bits | 0.2 to 0.5 µs, for an error probability of 2^-62 | Rejected. The prototype's had 126 bits. Ours have 128, as signed digits hold an `i128` at no cost. |
| Half-size scalars | At most 0.6 µs. **The prototype accepted two invalid signatures**: copies with s + 1 and s - 1 get equal weights. | Rejected. `opposite_errors_do_not_cancel` tests that pair. |
| 15 of 45 seats verify each batch | 3 times less work, on paper. A third of the stake could then forge a transfer, instead of two thirds. | Rejected. |
| Half-aggregation | It saves 32 bytes and no CPU time, and a transfer could no longer be audited alone. | Rejected. |
| Karatsuba's method on the even and the odd limbs | 83 instead of 109 multiply instructions, but 233 instead of 248 operations in all. On a busy Zen 5, hinted groups of 2,048 took 3.56, 2.63 and 2.58 µs, against 3.42, 2.56 and 2.61 at the same moments. | Rejected, as no gain. The [patch](patches/karatsuba-field-multiplication.patch) lacks the proof, whose intervals cannot show that its subtraction is not negative. |
| Products in double-precision FMA | About 150 instead of 248 vector operations per multiplication, on paper | Not tried. Its proof would need floating-point rounding. |

## Choice

The crate `tilbury-signatures`, which [the manual](../docs/specification/signatures.md) describes. Relays attach hints from 30,000 transfers/s on. Below that, hints would save under 0.1 cores.

The first plan was to drop hints when `are_links_full`. That flag is also set by a large backlog, so it would have removed the hints just when the CPU is short. Instead, [compact batches](compact-batches.md) pay for their bytes.

## Each change by itself

µs per signature with AVX2 and national senders (one payer sends a quarter, and the others follow Zipf's law). The machine was an idle AMD EPYC without IFMA. Each cell has the least of 25 samples, in three runs.

| change | 4,096 with hints | 512 without |
|---|--:|--:|
| ed25519-zebra, as in 0.5.0 (one run; 2,048 instead of 4,096) | 14.4 | 16.5 |
| the first version of the crate | 3.84; 3.52; 3.63 | 7.26; 6.82; 7.04 |
| sums without a copy of an operand, and transposition in pairs of words | 3.54; 3.27; 3.21 | 6.81; 6.55; 6.44 |
| then one scalar reduction per key, instead of one more per signature | 3.14; 3.13; 3.13 | 6.35; 6.33; 6.34 |
| that, and SHA-512 in 16 lanes | 3.05; 2.93; 2.95 | 6.36; 6.17; 6.18 |
| that without the lanes, and fiat-crypto without overflow checks | 3.10; 3.05; 3.03 | 6.33; 6.23; 6.24 |

The last two both ship. Hints alone, before those two, took a group of 2,048 from 5.89 to 3.52, and one of 8,192 from 5.64 to 3.12.

**The compiler cost a factor of two at first.** The same arithmetic took 7.5 µs in groups of 8,192 on a busy Xeon, and 3.8 after three changes that add no instruction to the algorithm:

- LLVM kept the left operand in registers, and spilled the ten columns to an unaligned stack. `black_box` on its reference makes each product read it from memory.
- It turned shifts and 32-bit products by 19 into 64-bit multiplications, which AVX2 lacks. An empty `asm!` hides a value's origin. It also fixes the order of the additions.
- It copied each product of a point addition with `memcpy`. `set_product` writes in place.

The multiplication now has 110 multiply instructions and no spill, as the prototype's assembly had, and the proof runs this very code. Building the IFMA vectors with `transmute` on arrays went through memory, and was 20% slower than inserts.

## The roofline

M is a field multiplication. A hinted national signature in a group of 4,096 needs 239 M: 215 for the sum and 24 for decoding. With AVX2, four of them take 110 multiply instructions, and 248 vector operations in all.
The measured column is a profile on a Xeon (Emerald Rapids) with all changes. The limits assume 3 GHz, two multipliers and three vector ports, because the virtual machine shows neither its clock nor counters. Only the first row's limit is counted from the code, and the others are estimates.

| stage | measured, µs | limit, µs | what separates them |
|---|--:|--:|---|
| field multiplications | 2.0 | 1.1 by the multipliers; 1.65 by the ports | Additions and carries share the ports with the multiplications. Carry chains and calls add the rest. |
| additions of points: loads, transposition, sums | 0.44 | 0.2 | The operands pass through memory, since 16 registers hold one element and a half. |
| SHA-512, and folding the digest | 0.17 | 0.12 | AVX2 has no rotation. |
| sorting by digit | 0.14 | 0.05 | Two scalar passes per window. |
| decoding, apart from its multiplications | 0.16 | 0.05 | Each point is encoded twice in scalar code, for its parity and for the curve equation. |
| scalars, keys and the rest | 0.27 | 0.1 | One reduction per key, and two hash maps. |
| **total** | **3.2** | **1.6 to 2.2** | |

| µs per signature on that Xeon | 512 | 2,048 | 8,192 | the multipliers' limit at 8,192 distinct senders |
|---|--:|--:|--:|--:|
| AVX2 with hints: distinct; national | 5.5; 4.4 | 4.5; 3.5 | 3.9; 2.9 | 1.4 |
| AVX2 without | 8.9; 7.1 | 7.9; 6.2 | 7.3; 5.9 | 2.8 |
| IFMA with hints | 3.2; 2.7 | 2.4; 1.9 | 2.3; 1.6 | 0.6 |
| IFMA without | 4.6; 3.8 | 4.4; 3.0 | 3.6; 2.7 | 1.3 |

The estimate of 2.5 µs for AVX2 was not reached. Two thirds of the time are multiplications within 20% of the port limit, so the next gain needs fewer operations per multiplication, or larger groups.

The portable back end takes 15.3 µs without hints and 8.1 with them in groups of 512, against 17.7 for zebra with dalek's scalar code, which is what aarch64 has. That was measured on x86-64, and no Arm CPU was timed.

## A validator's CPU time

`benchmarks/plain-cpu/measure-validator`: 100,000/s of the national mix, with 6 seats on 3 cores each and 10 million accounts, on the idle EPYC. The cells are µs per transfer in three alternating runs.
The host withheld CPU time in the first run.

| build | in all | verifier threads | ledger | network and driver | received bytes |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 22.1; 20.2; 19.3 | 16.2; 15.3; 14.5 | 4.3; 3.4; 3.4 | 1.5; 1.4; 1.3 | 172 |
| the back ends | 12.8; 11.4; 11.3 | 6.7; 6.1; 6.0 | 4.3; 3.8; 3.8 | 1.6; 1.4; 1.4 | 172 |
| and compact batches with hints | 12.6; 10.4; 10.0 | 5.7; 4.8; 4.5 | 4.7; 3.9; 3.8 | 2.1; 1.6; 1.5 | 157 |

That is 57%, 51% and 52% of 0.5.0, against a goal of at most half. Both new builds also execute blocks in parts, which probably raises the ledger's column.
They precede SHA-512 in lanes, the interleaved SHA-256 and the fee check by weight, which runs on the verifier threads. Each of the six seats relays a sixth of the batches, and verifies those without hints. With 45 seats, that share is a 45th.

The following runs have all of those changes, but only three cores of the busy Xeon for the whole cluster, with 1 million accounts. So they are noisier, and each seat relays a larger share.

| µs per transfer, in alternating runs | 0.5.0 | this release | ratio | verifier threads: 0.5.0 | this release |
|---|--:|--:|--:|--:|--:|
| IFMA, 4 seats, 36,000/s offered | 8.7; 7.4; 9.3 | 6.6; 6.8; 7.0 | 76%; 92%; 76% | 4.9; 4.2; 5.1 | 2.6; 2.6; 2.7 |
| AVX-512 hidden, 3 seats, 33,000/s offered | 17.5; 25.2; 23.0 | 9.2; 11.3; 10.7 | 53%; 45%; 47% | 13.1; 19.2; 17.4 | 4.7; 5.7; 5.5 |

With IFMA, the goal of 70% is missed. The last two runs of 0.5.0 without AVX-512 saturated the cores, and executed only 24,000/s and 26,000/s, so their ratios are no evidence for the goal of a half.
**Signatures are now about 45% of a validator's time on the EPYC.** The ledger and the network take 5.4 µs there, so a third of 0.5.0's cost cannot be reached by signatures alone.

A transaction that is in two batches is [verified once](duplicate-transactions.md).

## Invalid signatures

In 0.5.0, one invalid signature made a gateway's submission of 512 cost 32 ms instead of 8.6 on a plain CPU, and 27 instead of 3.4 with IFMA: it was verified again from its bytes, and then one by one.
Bisection keeps the decoded points and the weights, computes only the left half of a range, and subtracts to get the right half.

| a group of 2,048 without hints, on the Xeon | AVX2, µs per signature | IFMA |
|---|--:|--:|
| valid | 6.2 | 3.0 |
| one invalid | 10.4 | 5.5 |
| all invalid, and the search stops at the first | 10.2 | 5.4 |
| 16 invalid, evenly spread | 27.6 | 17.4 |
| all invalid, and all are searched | 114 | 96 |

The last row is over twice as slow as verifying each alone. So a batch's search stops at its first invalid signature, and a submission's at its eighth. Only a job of many one-transaction forgeries still costs that much.

## Evidence against a false acceptance

- **The proof.** The plan was interval arithmetic for the limb bounds. Giving each value its polynomial as well took about 50 more lines, and proves the results too. It trusts that each of a dozen integer operations maps to the right instruction, and a test compares those with fiat-crypto.
- **The tests can fail.** Each of eleven inserted defects failed at least one: a lost carry in each radix, a skipped curve equation, constant weights, an ignored invalid key or commitment, an unreduced response, a cofactor of 4, a loose identity check, a zero hint, and a wrong subtraction in the bisection.
- **Zebra's confirmation can hide defects from a test.** It overrules false rejections, and finds an accepted forgery next to a rejected one. So the tests count its checks, and put seven valid signatures between invalid ones.
- **Fuzzing** ran 48,000 inputs in 13 minutes on all four back ends, and 11,000 more after SHA-512 in lanes was added. It found nothing.
- **Review.** The crate was reviewed by reading, by a model that wrote none of it, and no defect was found. `challenges.rs` was added after that review.
- **aarch64.** The crate's tests pass in qemu-user. An aarch64 node opened an x86-64 node's data, chose the portable back end and finalized a block alone.
  It could not be tested with peers: that emulator returns 4 bytes for `TCP_INFO`, on which the `nix` crate panics.
- **Mixed releases.** Two seats and a gateway of 0.5.0, with two seats and a gateway of this release, executed 33,000/s with compact batches and hints between the new nodes. Nothing was refused, and all promises held.
