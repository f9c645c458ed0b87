# Planning a sync from verified samples and measured prices

The samples of blocks and the prices still apply. [snapshot-chunks.md](snapshot-chunks.md) has replaced the plans and offers of single peers.

## Problem

A sync chose its plan from inventories, which are claims, and priced every snapshot at 250 blocks.

| fault | evidence in 0.3.0 |
|---|---|
| Eight peers without stake claimed every block, and refused after 3.5 s. A peer that had refused was asked again after 4 s, so some attempt was always open. | A gateway stayed at height 0. Sixteen peers that withhold their offers are a variant. |
| A sync stopped at the height from before its snapshot, and the next one chose a snapshot again. | 4 downloads of 58 to 60 s each, although the blocks needed 1 s. |
| The median of all claimed heights entered every price. | Two of three peers made a validator replay the whole chain. After a halt, they made a gateway skip 399 of 400 blocks. |
| Peers served true but old snapshots, and no blocks. | A gateway loaded ten snapshots in turn. |
| The only holder served blocks more slowly than the chain grew. | No timeout expired: 372 s for the blocks of 300 s. |
| A peer omitted checkpoint signatures. | The node stored none for those terms, and never asked again. |
| 300 blocks of 50,000/s are 1.9 GB, and the snapshot had 95 MB. | No snapshot was considered below 500 blocks. |

## Options

| option | verdict |
|---|---|
| Shorter timeouts, or a deadline for each plan | A slow link looks the same, and each false peer still costs one. |
| A random order of plans | Keys are free: 256 false peers outnumber 4 seats. |
| Ask only seats | Archives and gateways hold the old blocks, and a new node knows no seat. |
| **Test all claims at once, and rank only those with a sample** | The delay does not depend on the number of false peers. The download reuses the sample. |
| Verify every offer in the survey, at any distance | Two weeks are 8,064 handoffs for each peer. So only offers within 8 terms are verified there. |
| The median height of the seats | Better, but unnecessary: the offer's slot and the clock show what a snapshot skips. |

A sample cannot show that the rest will follow. So seats are asked first, peers without a seat have one attempt at a snapshot, and a running download of blocks is
compared with the snapshots.

## Prices

A node executes blocks at 17 ns per byte (119 MB in 2 s), and syncs a snapshot at 16 (590 MB in 9.6 s). The link is also the same for both, so bytes
compare them. Time per block counts only if most seats have pruned the blocks. Otherwise an outage would make a validator delete its block log for nothing.

A gateway cannot tell a malicious sole holder from an honest slow one. It keeps one that delivers 8 Mbit/s, or a block in three quarters of a slot, with an allowance of 40 s.
A stricter rule would skip receipts on slow links.

## What each change gains

| change | scenario | 0.3.0 | now |
|---|---|---|---|
| samples, and seats first | real processes: a gateway, a validator, withheld offers | never | 1.2 to 2.8 s |
| samples alone | 100 false peers, and no known seat | never | under 5.5 s |
| no second attempt without a holder | 8 peers that send only headers | 20.8 s; 49 s with samples alone | under 20 s |
| blocks after a snapshot | real processes at 6.5 Mbit/s | never | one download, 61.4 s |
| one attempt without a seat | ten old snapshots | 10 loads | 2 |
| the allowance | a sole holder at 0.93 s per block | 372 s | 104 s |

## Checkpoint signatures

Only block bodies commit to them, so no list can be shown to be complete. Requiring a quorum fails twice: a true list may have none, and a peer could still omit the retired keys that
long steps need. A backfill merges the lists of three peers, which triples that background download. The term of the snapshot itself still has one source.

## What remains

- A peer with a valid offer can [withhold its chunks](bugs/withholding-snapshot-sources-delay-a-catch-up.md).
- A node without a ledger verifies no offer in its survey, and treats its seeds as seats. If no seed has a snapshot, it checks false offers one at a time.
- A sole holder that stays just within the allowance makes a gateway's catch-up last three times its downtime. A limit of 60 s would make an honest slow link skip receipts that no other gateway may hold, so it stays a [known issue](../docs/known-issues.md).

## Mistakes

One refusal and 1 s of silence first started a new survey. A newly connected peer could then make a gateway skip the blocks of a holder that paused for 5 s. The refusal must
now come from a peer that had sent a sample.
