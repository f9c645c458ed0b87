# One connection for many streams

## Problem

An acquirer needed one socket, and one signature check per block, for each merchant. 10,000 subscriptions took 221 MB, and a burst of 10,000 payments took
8 s to verify. No stream had all lanes of an account.

## Options

| option | verdict |
|---|---|
| Whole blocks, filtered by the client | Each block proves its own completeness, but the client reads everyone's transfers, and resuming means reading the whole chain. [Edges](edge.md) do this. |
| One registry entry and queue per stream | Each payment would repeat the header, and all lanes of an account would take 256 entries. |
| **One table of positions per connection, matched against each block** | A look-up per receipt, or for a small table one search per account. The existing `PaymentProof` carries 64 receipts of any streams, so the verifier is unchanged. |
| The same with a Merkle multiproof | It would save about 70% of 6.5 MB/s at 10,000/s, for a new proof format. Not built. |

## Decisions

- **One rule on both sides:** a receipt advances each followed stream in which it is the next. So no change needs an acknowledgement, and messages in
  flight are harmless. The price is that a skipped receipt is no immediate error, and shows at its account's next audit.
- **Audits take turns**, 256 accounts per 100 ms, so 100,000 take 40 s. Only receipts that are older than an audit extend its deadline. Otherwise new
  payments would let a gateway postpone it for ever. A gateway that calls a new receipt pruned is left for the same reason.
- **Backlogs are read concurrently with new blocks.** At first the reads were futures of the connection's task. On an edge, one could hold the placeholder
  of a cache entry that the same task then awaited, and the connection hung until the client's timeout. They are tasks now.

## Result

`tilbury bench --validators 4 --standby 0 --gateways 2 --multiplexed --terminals 100000 --rate 10000`, one run of 30 s with all processes on 3 cores of a busy
machine: the subscriber used 0.058 cores with its audits, and the p99 was 1,603 ms. When its edge was paused, it moved to the other after 1.5 s and lost
nothing. That run's maximum of 6.7 s matches the 6.6 s that payers at a paused gateway have, and the two causes were not separated.
