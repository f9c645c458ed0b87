# One definition of P4

## Problem

Three programs checked P4, and each had its own reading of it.

| | `bench` | history checker | simulator |
|---|---|---|---|
| stall limit with votes 900 ms late | 9.9 s | 4.8 s | 3 s of honest slots |
| sets that need a quorum at final height `h` | the old one until the root is final anywhere; the new one from root − 3 | those of `h + 1` and `h + 2` | those of `h − 2` and `h + 4` |
| whose stall | the chain's and each node's | the chain's | each node's |

The first two took `h` from any node. So if a partition left the old set's quorum on one side and the new set's on the other,
and the old side finalized the root, they demanded progress from a side that could not know that its term had opened.
Both also began their list of rises with (time 0, height 0), and reported a stall of 57 years if the measurement started
at genesis. `bench` sorted trace records by wall-clock time, so a backward clock step gave a false P1 violation or a panic.

## Options

| option | result |
|---|---|
| Align the three by reading them | Rejected. They were written from one description, and still diverged. |
| The Python checker calls the Rust code | Rejected. It is valuable because it shares no code with the product. |
| One Rust crate for `bench` and the simulator, a second implementation in Python, and shared cases | Chosen. |

The crate has two layers. `Monitor` applies the limits to node states, which is what a simulator has. `check_run` derives
those states from faults and traces. `test-vectors/p4.json` drives `bench`'s adapter and the Python checker.

## Decisions

- **Governing sets are per side**, from that side's own finalized height. That removes the false violation without a special
  case for handoffs.
- **Where the checkers differed, the stricter limit stayed**: 3 s plus twice the vote delay, applied to each node.
- **A stall counts from when the same validators became the quorum.** Otherwise one validator that returns as another leaves
  would have to finalize at once.
- **A gray failure does not extend the other nodes' limit.** Only Byzantine seats do, because only they can time a proposal
  against the rounds. One slow disk must not excuse a stall of 13.5 s.
- **Trace times are made strictly increasing when they are read.** A backward step then compresses time, which can hide a stall
  but keeps each node's order. Monotonic timestamps were rejected: processes that start after the step would have another
  origin, and so would other machines. A forward step still looks like a stall.
- **Ports avoid the kernel's ephemeral range**, which is now read instead of assumed.

## Wrong guess

Stall and trailing began as two independent checks. The history checker's existing tests showed that every frozen node then
broke both, and that the end of every long stall produced a trailing violation on each node but the first. They are now one
duration, named by whether another node was ahead when it exceeded the limit.
