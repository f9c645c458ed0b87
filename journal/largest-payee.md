# The largest payee: 100,000 payments per second into one database

## Problem

One payee receives two fifths of a surge of 250,000 transfers per second, which is 75,000 payments per block. [At full size](full-size-0.5.0.md) it got about 800 bytes
for each, on each of two connections, and fell 23 s behind without even storing them. The target is 220 bytes, and a p99 within 150 ms of the small payees', over a 100 ms round trip.

## The roofline

| step | limit for one block | how it is counted |
|---|--:|---|
| bytes | 14 MB | a receipt with a 24-byte invoice has 158 bytes, its index 4, and at this density it needs about one sibling |
| a link of 1 Gbit/s | 115 ms for each connection | |
| TCP with Linux's default 4 MB send buffer | 500 ms | `ss` shows 235 Mbit/s, limited by the send buffer for half of the time |
| hashing | about 20 ms | 7 blocks of SHA-256 per receipt, against 37 with single paths (calculated) |
| one row each in SQLite, and one line of output | 150 ms or more | about 1 µs each (estimated from the profile) |

So nothing that starts at finality can finish a block in 150 ms. Two facts make that unnecessary.

- A gateway has executed a block about 950 ms before it is final, so the bytes can travel then.
- A proposer orders batches by their arrival. The block's last payment has waited 750 ms less than its first, so a consumer that works in order and is faster than the
  stream adds only its first commit to the p99. **The median still pays for half of the block.**

## Method

`benches/largest_payee.rs` of `tilbury-gateway` replays 4 blocks of 30,000 transfers and 20 of 187,500 into a real gateway. A real `tilbury terminal --accept-any-invoice` gets two fifths, and
a second one gets 50 payments of each block. Both use default settings, two connections and a disk. 2,000 subscribers without a delay get one payment each. A latency is the time from the gateway's finality to the printed line,
plus a wait for the slot that falls evenly from 750 ms to 0 across the block. That wait is a model, and the chain's own latency is not included.

The kernel has no `netem`, and the harness's delay proxy hides TCP's windows. `benchmarks/transport/run-with-delay` delays IP packets instead, with an MTU of 9,000.

Three alternating runs of each build, on 16 idle cores of an AMD EPYC with AVX-512, with default TCP buffers and no loss:

| | before (8ef48e7f) | after (80fe8c2f) |
|---|--:|--:|
| bytes per payment on the busier connection | 738 | 197; 198; 198 |
| the terminal's CPU time per payment, µs | 20.2; 21.5; 22.7 | 5.3; 5.9; 5.1 |
| largest payee, p99 in ms | 27,180; 27,274; 27,938 | 848; 860; 845 |
| small terminal, p99 | 932; 909; 913 | 804; 806; 800 |
| largest payee, p50 | 14,526; 14,246; 14,968 | 641; 688; 638 |
| small terminal, p50 | 558; 536; 530 | 430; 447; 441 |
| largest payee, from finality alone: p99 | 27,032; 27,123; 27,788 | 511; 592; 473 |
| 2,000 subscribers, from finality alone: p99 | 72; 21; 37 | 22; 24; 23 |

The small terminal's 100 ms are the gain of the commit feeds, which the later build also has.

## What each change gains

These are single runs on four cores that the gateway, both terminals, the link and other jobs shared. The small terminal's p99 was 814 to 824 in them, and 925 in the first, which has no commit feeds.

| build | CPU per payment, µs | largest payee's p99, ms |
|---|--:|--:|
| multiproofs and pending receipts, with the old write path | 12.8 | 13,509 |
| and statements per event, and buffered output | 5.2; 5.8 | 898; 906 |
| and faster text forms, no SQLite mutex, and commits of 8,192 instead of 16,384 | 5.1; 4.8; 5.0 | 969; 902; 857 |
| the same without pending receipts | 5.2 | 2,059 |
| with pending receipts, at 1% loss | 5.5; 5.2 | 4,061; 5,191 |
| the same with a `tcp_wmem` of 32 MB | 4.4 | 924 |
| no loss, and the `tcp_rmem` of older kernels, 6 MB | 5.7 | 931 |

The third row's gain is within the noise, although the profile lost the 13% of `hex::encode` and the 4.5% of the mutex.

**The push thread decoded each executed block**, only to count its receipts, and the parent's certificate arrives at about that time. At full size that was 170 ms of CPU time per block. With 30 ms between the two events,
the subscribers' p99 from finality was 197, 148 and 125 ms with the decoding, and 65, 75 and 79 without. With the benchmark's 150 ms, the decoding mostly ends in time.

## Decisions

| question | choice | the other options |
|---|---|---|
| The siblings' order | Level by level. The indices then determine every sibling, so there is one encoding, and a level is hashed with vector instructions | Flag bits, as in OpenZeppelin's format, are a second description of the shape that a verifier must check |
| Receipts per multiproof | 256. Its boundary and its header cost about 3 bytes per receipt, and the largest possible one fits a message | One proof per block would make the first commit wait for the last hash |
| How a client asks | A `Prefer` header | A gateway of 0.5.0 refuses an unknown query parameter. A browser cannot set the header, so the npm package keeps single proofs |
| What precedes finality | Only the transfer. The client holds opaque bytes, and joins each part with the header into an ordinary message | Hashing early would gain under 1 ms for the first part, and needs a type for receipts that are half verified. Writing rows early would make the database depend on a block that can be replaced |
| When it starts | Once the parent is final, so a client holds one block | At execution, 14 MB would be in front of the parent's certificate on the same connection |
| Which streams | Those with more than one part | One part fits TCP's window |
| Two formats of one stream | Each is prepared only if it has a subscriber | Cutting single proofs at finality would hash on the critical path of old terminals |
| The second connection | It gets everything too. A duplicate is decoded, and neither hashed nor stored | Splitting the parts between the connections halves the traffic, but then either slow gateway delays the block |
| A partly duplicate multiproof | It is cut into single proofs | |
| Commit size | 8,192 payments | The former 64 events would now be 16,384, all of which the block's oldest payment waits for |

The database's format is unchanged. The table has no index that a valid payment enters.

## Wrong guesses

- That the rows would dominate. Five of the seven statements per payment did not store or match it: the cursor, the checksum and three searches for forks and restores.
  After them, printing a payment cost as much as storing it.
- That a quarter of the bytes would make TCP irrelevant. The stream needs 160 Mbit/s, and the default send buffer carries about 125 at 1% loss. `deploy/90-tilbury.conf` raises it.
  `SO_SNDBUF` is no alternative, because `net.core.wmem_max` caps it, on older kernels far below the automatic size.

## What stands in the way

- **The median is 200 to 240 ms above a small terminal's.** One thread verifies, inserts, waits for fsyncs and prints, at 5 µs per payment. Three threads could at best reach SQLite's share, about a third.
- **A backlog is read at about 105,000 payments per second** (one run on the shared cores: 1,548,000 in 15 s). A payee that restarts during the surge catches up only after it. The gateway reads
  one page at a time, and builds single paths that it then merges. While the active connection has a backlog, the standing one is not read, and can time out and reconnect.
- About 65 of the 198 bytes are equal or consecutive within a stream. Omitting them would nearly fit the default buffer at 1% loss, at the cost of a second encoding of receipts.
- **Not measured:** a terminal that matches 100,000 stored invoices per second, which updates a random page for each, and the bridge at this rate.
