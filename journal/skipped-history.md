# Fetching the history that a snapshot has skipped

## Problem

A node whose only holder of old blocks is silent for a few seconds loads another peer's snapshot. It cannot wait, because a paused holder
and a lost one look alike. In 0.3.0 the skip was permanent. A gateway lacked those receipts unless its operator had set
`receipt_sources`. A wiped archive said `ready` without its old blocks, so its operator could retire the last other copy.

## Blocks

| option | result |
|---|---|
| An archive never loads a snapshot | It could not follow the chain, or keep new blocks, while the holder is away. |
| A second log that grows from block 1 | It stores nothing unless a peer has block 1, and is unusable until it meets the first log. |
| Prepend segments to the log | Segment numbers are stored in indexes and headers, and a reset log starts at number 1. |
| One file per downloaded range | At 64 blocks each, 650,000 files per year of chain. |
| **Files in descending order of height** | The retained range stays one interval, so every reader and every peer uses each block at once. |

The download is the last stage of the background sync, which has stored all headers and terms by then. It uses the existing requests, so
peers of 0.3.0 serve it, and executes nothing. One range of up to 64 blocks or about 16 MiB is in flight. Its speed was not measured: two
round trips of 100 ms bound it at 320 blocks/s, which is 36 hours for a year of chain.

`blocks/archive-start` separates a wiped archive, which owes every block, from a pruned node that became one, which must not start a
download of years. A configuration key would do without that file, but its default would make every such node unready at the upgrade.
Only the admin API's `/ready` reports the missing blocks, so a load balancer keeps sending clients to the gateway.

## Receipts

| option | result |
|---|---|
| Execute the skipped blocks in the background | It needs a second ledger in memory, and a state below the gap. Not built. |
| Gateways announce their URLs | A gateway would send HTTP requests to addresses that strangers choose, and its API is often behind a proxy. |
| **A sync request for the page of `/v1/receipts`** | It has the fair queue of the other requests, and the importer's checks against stored headers stay the same. |

Each round probes all peers at once, and asks four of those that have a gateway. A peer of 0.3.0 drops the request, which delays the round by 4 s. If
`receipt_sources` is set, no peer is asked, so strangers cannot delay the operator's sources. If a validator or an archive holds the blocks
and no gateway holds the receipts, the gap stays until some gateway has executed them.

Tests that made a gap by wiping one of two gateways lose it within seconds now. They keep it with an unreachable `receipt_sources`.

The tests are in `crates/tilbury/tests/operations/snapshot_sync/skipped_history.rs`.
