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
| Execute the skipped blocks in the background | It needs a second ledger in memory, and a state below the gap. It was [added later](#a-second-ledger), as the last resort. |
| Gateways announce their URLs | A gateway would send HTTP requests to addresses that strangers choose, and its API is often behind a proxy. |
| **A sync request for the page of `/v1/receipts`** | It has the fair queue of the other requests, and the importer's checks against stored headers stay the same. |

Each round probes all peers at once, and asks four of those that have a gateway. A peer of 0.3.0 drops the request, which delays the round by 4 s. If
`receipt_sources` is set, no peer is asked, so strangers cannot delay the operator's sources.

Tests that made a gap by wiping one of two gateways lose it within seconds now. They keep it with an unreachable `receipt_sources`.

## A second ledger

If a validator or an archive held the blocks and no gateway held the receipts, the gap stayed until an operator started an empty gateway. With one gateway, a pause of seconds thus lost receipts.

| option | verdict |
|---|---|
| Wait 40 s instead of 2.5 for a connected, silent peer | It would pass the known issue's test. But a paused holder is not even connected, and a longer pause has the old effect. Not built. |
| Go back to the earlier state, and catch up again | It needs no memory, but the only gateway would serve nothing meanwhile, and its finalized height would fall. |
| A ledger with only the accounts that the skipped blocks touch | The blocks must be read twice, and a gap of days touches most accounts. |
| **A whole second ledger, from the gateway's own last snapshot or from genesis** | Chosen. It is the ordinary loader and the ordinary execution, and the importer's check against each stored header stays. |

- The snapshot from before the gap is kept by the rule for snapshots that a peer is reading: the importer opens it every 10 s. So there is no new file, and it survives a restart.
- The ledger is loaded only after no gateway has served the range, and after a peer has sent both its first block and the gap's. So a gap that nobody can fill costs one small request per peer and round.
- A gateway that is killed for lack of memory is worse than a gap. So the load needs 2.5 times a snapshot's size and a reserve, which is checked again every 10 s. With 100 million accounts that is 15.7 GB beside the node's 15.5, which just fits the target's 32 (calculated).
- A base may lead the gap by 10,000 blocks plus the gap's length. Otherwise a new gateway with `allocations_file` would execute years of blocks for one minute of receipts.

**Not measured:** a replay at full size. One block is in flight, in pages of about 1 MB, so a distant holder serves a block of 100,000/s in about a second (calculated). The two ledgers share the worker threads.
A gateway without an earlier state could download the holder's snapshot, and does not.

The tests are in `crates/tilbury/tests/operations/snapshot_sync/skipped_history.rs`.
