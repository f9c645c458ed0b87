# The verifier on 32-bit ARM and in WebAssembly

## Problem

Terminals were assumed to be 50 to 100 times slower than a server core. Counting instructions under QEMU showed 123 million
for one payment proof on ARMv7, about 0.35 s on a 500 MHz Cortex-A5 (estimated) and so 400 times slower. blst falls back to
generic C there, whose loops take the limb count as a run-time argument.

## ARM compiler flags

Instructions for one hash to G2, Miller loop and final exponentiation:

| Compiler and flags | Million instructions | Object size |
|---|--:|--:|
| GCC 12 `-O2` (blst's default) | 83.8 | 125 KB |
| GCC `-O3` | 70.7 | 277 KB |
| GCC `-O3 -marm -funroll-loops -fipa-cp-clone` | 69.7 | 432 KB |
| GCC `-O3` with aggressive constant propagation | 60.2 | 392 KB |
| Clang 22 `-O2` | 79.6 | 276 KB |
| Clang `-O2 -mllvm -inline-threshold=1000` | 76.6 | 492 KB |
| Clang `-O3` | 70.1 | 361 KB |
| **Clang `-O3 -mllvm -inline-threshold=1000`** | 44.5 | 684 KB |

The last row takes a whole payment proof from 122.6 to 65.6 million. The larger code may cost instruction-cache misses that
QEMU does not show, so the documentation gives the flags and a program to time them, and the build does not force them.

## ARM assembly

66 million instructions are about 170 ms on a terminal, which is more than consensus version 2 gains. The first decision,
that a field multiplication "belongs in blst", did not survive that comparison.

| option | result |
|---|---|
| A second pairing library with 32-bit code (mcl) | not built: terminals and validators would then judge a malformed point by different code, and its 32-bit routines are LLVM IR that needs a C++ runtime in the firmware |
| A patched copy of blst | 20,000 lines to keep current for six functions |
| **Six of blst's functions as weak symbols, replaced by UMAAL routines** | **22.6 million**, with blst unchanged |

The routines keep six words of one factor and six of the sum in registers, so a row of six multiplications needs three
further instructions. They branch on the highest word instead of subtracting in constant time, so they are linked only into
the C library, which holds no secret. `tests/check_field.c` compares them with bit-by-bit arithmetic, including the sums that
differ from the modulus only in the lowest word, which no test vector reaches.

Left: verification runs two Miller loops where one would do. blst's safe interface offers no hash to G2 by itself, and the
target of 25 million is met without it.

The standard library for ARMv7 was built from source with `-Zbuild-std`, because no prebuilt one was available.

## WebAssembly

Node.js 20 on a loaded machine, medians:

| C flags | Checkpoint and head | 45 handoffs | Module (gzip) |
|---|--:|--:|--:|
| `-O2` | 27.2 ms | 295 ms | 452 KB (169 KB) |
| **`-O3`** | 24.7 ms | 251 ms | 470 KB (174 KB) |
| `-O3 -mllvm -inline-threshold=1000` | 22.5 ms | 256 ms | 716 KB (227 KB) |

The flag that halves the ARM count does little here.

The module exports two functions over one byte buffer, and has no imports. wasm-bindgen would add a version-locked
command-line tool to the build, to generate about 15 lines of glue. One instance holds one client, so JavaScript's garbage
collector frees it. The genesis document crosses as text, because `JSON.parse` rounds integers above 2^53.

The module is committed, although it is a build product: gateways embed it, and must build with only Rust and a C compiler.
The package's tests verify proofs that the current Rust code generates, so they fail when an encoding changes under it.
