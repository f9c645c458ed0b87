# Fewer bytes between nodes

## Problem

A seat receives 175 bytes per transfer, and relays 69/45 of that in a network of 70 nodes. At 217,000/s, the busiest of 45 seats sent 626 Mbit/s. [Hints](signature-back-ends.md) add 32 bytes per signature to that.

## Options

The first three rows are from a prototype, with the national mix of the ledger benchmark and without hints.

| encoding | bytes per transfer | encoding; decoding, µs | verdict |
|---|--:|--:|---|
| canonical | 178.7 | | |
| **no constant fields, numbered addresses, varints** | 130.9 | 0.32; 0.08 | Chosen. It needs no state, so expanding cannot fail for an honest relay. |
| that, and known accounts as 40 bits of their path | 101.7 | 0.37; 0.27 | Built later; see below. |
| a general compressor | not measured | | |

The prototype described each transaction twice, once per direction. Now one function names the fields, and an encoder and a decoder each convert one field at a time. That costs about 4 bytes per transaction in tags that the prototype had packed.
In return, a wrong description cannot corrupt a batch, which would get an honest relay banned for invalid signatures.

The prototype let a leg of 4 bytes expand to 46. A peer's receive queue is limited in received bytes, so the decoder now refuses an expansion beyond three times, and the encoder then sends the canonical bytes.

Only relays use the encoding, and only under load. A gateway's driver thread limits its admission, so its requests to relays stay canonical.

## Gain

With `benchmarks/plain-cpu/measure-validator`, a seat received **157 bytes per transfer with hints, against 172** without either, in each of three runs. The six seats get a sixth of the batches as canonical requests, so hints are about 26 of those bytes.
The network and driver threads took 0.2 µs more per transfer, for the encoding and the hints together.

## Short paths and flags

The goal was 135 bytes with hints. The table has a seat's received bytes per transfer on all channels, with six seats at 36,000/s and a million accounts, in one run each.
A sixth of the batches are still canonical requests there, against a sixtieth at full size.

| encoding | seat | gateway, without hints |
|---|--:|--:|
| as above | 159.3 | 131.4 |
| and short paths | 139.9 | 108.2 |
| and one bit for a field with its usual value | **135.7** | **104.0** |

The addresses moved to a table at the start, so that the receiver looks up 64 at a time. The expansion limit rose from 3 to 6, because a leg of a payroll now has about 9 bytes of 46.

**Wrong accounts.** The message has the canonical digest. A mismatch decodes as an offer of that digest, and the node asks the relay for the canonical bytes. The existing request could not
do that, because a response counts only for a block, and so a proposer could not have used it. No run had a mismatch.

A relay abbreviates only a unique path, and the receiver takes the *oldest* account with it. With "unique" on both sides, anyone could have created a colliding account in every block, and spoiled the
batches of all relays that had not finalized it yet. Ages need no field: a shard appends its rows, so 256 row counts describe the accounts of one height. A snapshot loses that order, hence the pause after one.

**The expansion costs more CPU time than the bytes save.** That goal is missed. It takes 0.15 to 0.25 µs per transfer in the decoder threads, for two cache misses per address. The 23 bytes save about 0.07 µs,
as calculated from the network thread's time per byte. The first version took 0.26 µs. The locks were not the cause, as first guessed. Probe sequences crossed into a second cache line, and address computations limited the overlap.

**Waiting for the ledger.** A relay never waits: it sends the addresses of a locked shard in full. A receiver tries a locked shard again at the end, and only then waits.

| load on 4 cores | batches that waited | longest wait | median expansion |
|---|--:|--:|--:|
| 7 nodes, saturated; waiting at once | 27 of 2,889 | 131 ms | 130 µs |
| the same, with the second attempt | 17 of 2,913 | 97 ms | 117 µs |
| 2 nodes at 50,000/s, with the second attempt | 10 of 1,912 | 8 ms | 134 µs |

The ledger holds such a lock for microseconds, so these waits are probably those for a preempted ledger thread. To end them, the addresses would have to leave the rows, which would add a cache miss to execution.

**Mixed releases.** Two of four seats and one of two gateways ran 0.5.0, beside a new standby, at 36,000/s. Both runs held all promises.

[relay-spread.md](relay-spread.md) has the relays' upload.
