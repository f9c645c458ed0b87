# Fewer bytes between nodes

## Problem

A seat receives 175 bytes per transfer, and relays 69/45 of that in a network of 70 nodes. At 217,000/s, the busiest of 45 seats sent 626 Mbit/s. [Hints](signature-back-ends.md) add 32 bytes per signature to that.

## Options

The first three rows are from a prototype, with the national mix of the ledger benchmark and without hints.

| encoding | bytes per transfer | encoding; decoding, µs | verdict |
|---|--:|--:|---|
| canonical | 178.7 | | |
| **no constant fields, numbered addresses, varints** | 130.9 | 0.32; 0.08 | Chosen. It needs no state, so expanding cannot fail for an honest relay. |
| that, and known accounts as 40 bits of their path | 101.7 | 0.37; 0.27 | Not built; see below. |
| a general compressor | not measured | | |

The prototype described each transaction twice, once per direction. Now one function names the fields, and an encoder and a decoder each convert one field at a time. That costs about 4 bytes per transaction in tags that the prototype had packed.
In return, a wrong description cannot corrupt a batch, which would get an honest relay banned for invalid signatures.

The prototype let a leg of 4 bytes expand to 46. A peer's receive queue is limited in received bytes, so the decoder now refuses an expansion beyond three times, and the encoder then sends the canonical bytes.

Only relays use the encoding, and only under load. A gateway's driver thread limits its admission, so its requests to relays stay canonical.

## Gain

With `benchmarks/plain-cpu/measure-validator`, a seat received **157 bytes per transfer with hints, against 172** without either, in each of three runs. The six seats get a sixth of the batches as canonical requests, so hints are about 26 of those bytes.
The network and driver threads took 0.2 µs more per transfer, for the encoding and the hints together.

## What is left

The goal was 135 bytes with hints. Paths would save 29 more, and reach it. They need three things that this encoding does not:

- The decoder threads must read the final state.
- A short path can resolve to the wrong account. So the message must carry the canonical digest, and name only accounts that are over 200 blocks old.
- A node that cannot expand a batch to that digest must fetch the canonical one, and ban nobody.

`BatchEncoding` in `gossip.rs` takes such a variant, and `convert_address` is the only conversion that changes. Standby validators do not relay yet, which would cut a seat's upload by a quarter.
