# The receipt index

## Problem

A gateway must find a receipt by transaction ID, by lane position and by sender position, for 7 days. At 3,000 transfers
per second that is 1.8 billion receipts and 5.4 billion index entries. At 140,000 per second, indexing may take about half
a core. Memory must not grow with the history, and neither should look-up and restart time.

## Options

| option | result |
|---|---|
| One sorted file per segment, with Bloom filters | Not built. Without filters an absent ID reads every segment; with them, 10 bits per ID are 2.3 GB of memory at 7 days. |
| fjall 3, default options, one batch per block | Measured below. The benchmark is in commit dc0b7f9 (`benches/fjall_index.rs`). |
| Immutable runs of 16-byte entries, merged 8 at a time, searched by interpolation | Chosen. |

Both were measured once, on a shared 32-core machine with a load average of 50 to 65 and a warm page cache. CPU includes
background merging. The fjall rows cover the index alone, with uniform random keys; the store's rows include writing the
receipts and, for look-ups, reading the receipt and building its path.

| receipts per block | engine | receipts | CPU per receipt | longest block | look-up by ID |
|--:|---|--:|--:|--:|--:|
| 105,000 | fjall | 10.5 million | 5.6 µs | 593 ms | mean 890 µs |
| 105,000 | store | 2.1 million | 0.87 µs | 426 ms | p50 58 µs |
| 105,000 | store | 21 million | 0.91 µs | 468 ms | p50 87 µs |
| 2,250 | fjall | 10 million | 11.5 µs | 524 ms | mean 471 µs |
| 2,250 | store | 2 million | 0.63 µs | 72 ms | p50 117 µs |
| 2,250 | store | 20 million | 0.82 µs | 98 ms | p50 128 µs |

At 140,000 per second fjall would take 0.78 cores for the index alone, and the store 0.13. fjall was not tuned, and its
look-ups ran right after ingestion, so they overstate its steady state. The store wins because it needs less: entries never
change, the log is its write-ahead log, and uniform keys need no block index or filter.

## Details

- Keys are hashed with a secret, because a sender can grind IDs and interpolation needs uniform keys. The low 6 bits of a
  stream's key are the low bits of the sequence number, so one search finds 64 consecutive receipts.
- An entry names a file position and not a height, so there is no height table.
- A full Merkle tree costs 64 bytes per receipt. Levels 4 and 10 cost 2, for about 100 hashes per path.

## Wrong guesses

- The first version searched every run for each new subscriber, although most have missed nothing. With a warm cache that is
  0.1 ms, but with a cold disk it would be about 50 reads for each of 12,000 reconnecting terminals. The account's counter,
  which is in memory, now shows that only the newest blocks can matter, and a search stops at the first requested receipt.
- "Off the push path" was not enough. At 140,000 per second on 4 cores, gateways executed blocks in up to 1 s, with episodes
  of seconds after about 6 million receipts. That is when the first merge writes 270 MB, and the log was synced 100 MB at a
  time. The store now syncs every 4 MiB, a merge sleeps as long as its fsyncs take, and the writer, the merges and look-ups
  run at low priority. The cause is inferred from that timing, and the three changes were not measured separately.
- Bisection in the entries in memory took 7% of a gateway's CPU samples when a payer looked up each of 50,000 transfers per
  second: about 16 cache misses per block searched. They are now searched by interpolation too.
