# Rounds, and the lag as a rule of validity

## Problem

Version 1 kept the lag at 3 with holds, recovery blocks and timers that were tuned against failing seeds (`hold-release.md`, `recovery-trigger.md`,
`rare-stalls.md`). P4 had documented exceptions. The last fix turned a stall of 3 s into one of 8.25 s, 14 neighbours that withheld their proposals stopped
finality for 12 s, and four rules could be disabled without a test noticing. The cause is structural: with one vote per height, a split height forces a
longer link and a lag of 4, so every way to a split had to be closed by timing.

## Choice

Rounds in the manner of Internet Computer Consensus decide one chain. The lag rule makes a block invalid unless its branch records the finality of the
block 3 below. A split height is skipped with a commit certificate, so no longer link exists. `docs/consensus.md` has the rules.

The figures in the next sections come from a standalone model that shares no code with the product: 45 seats on the reference network, 5 to 30 seeds,
p99 in ms. Differences below 10% are noise. *Plain rounds* lack the wait until `3 T`, joining, fallback rounds and yielding.

## When to vote

| policy | healthy | votes 200 ms late | 400 ms late | 14 dead |
|---|---|---|---|---|
| version 1 | 1538 / 1962 | 1933 / 2356 | 2335 / 2782 | 1663 / 2129 |
| only for a decided block | 1639 / 2070 | 2231 / 2660 | 3108 / 3723, 80% of slots | 1830 / 2275 |
| early, for a certified block | 1533 / 1962 | 1924 / 2356 | 2324 / 2767 | 1655 / 2097 |
| **early, after an uncontested ack** | 1467 / 1904 | 1667 / 2104 | 2081 / 2525 | 1544 / 1991 |

Early finality from decisions would be 106 ms sooner than from commit certificates. It lost because it needs a new proof type, makes a client's safety depend on
the round watermark, and two conflicting decisions do not identify their signers.

## Late proposals

A proposal that arrives with the backup's splits the acks, and the round decides nothing. No ack rule removes that range of delays; each only moves it.

| rule, added to plain rounds | 14 neighbours 600 ms late | 400 ms late | why it lost |
|---|--:|--:|---|
| none | 3660 | 3942 | |
| a second ack waits `T` after the first | 2686 | 3752 | too short for 31 signers |
| it waits `2 T` | 2230 | 4539 | a split costs more; `3 T` from the start, with joining, needs no stored time |
| ignore a proposal that arrives after the next rank is due | 2230 | 2229 | collapses when everyone is slow: 4979 instead of 2489 with 200 ms more on every link |
| a seat that was late in its last turn counts as silent | 2456 | 2735 | its first turn costs the full price |
| a seat that a backup replaced goes last, by the chain | 2825 | 3937 | a seat that only prevents the locks is never demoted |
| a first seat whose round decided nothing goes last, locally | 2663 | 2978 | the first stall stays at 13 s; state per seat that a restart loses |
| **the choice** | 2208 | 3248 | |

Local reputation on top of the chosen rules gave 2588 for proposals that are 400 ms late. It is the next thing to try if that case matters.

## Stalls

| rule | longest stall with 14 Byzantine neighbours |
|---|---|
| plain rounds | 13.3 s, and 26.7 s at a handoff |
| continue the order across a handoff | 14 s; nodes do not agree on the round that decided the root |
| a fallback order with a fixed stride | seats that are chosen once stop finality for 13.5 s in every rotation |
| a fallback order seeded by a block hash | rejected on paper: a proposer finds 10 of its seats in a row in about 3 million attempts |
| **a fallback order per term, by thirds** | 7.7 s in 500 seeds |

No early vote for a root halves the stall of seats that are chosen against two successive terms, from 22 s to 12.5 s, but every handoff pays for it.

## Wrong guesses in the model

- "Nodes that disagree on the order lose one short round." They waited twice for the timeout of `16 T`: 12.8 s. Hence joining.
- "A fallback round never happens undisturbed." Counting a term's first round caused one at every handoff. A test asserts that the count is zero.
- "A timeout can ack every certified block." They accumulate, and with any limit on stored acks the round never ends. "It can ack only `P`": then no certificate forms.
- "`signer recover` is safe with the highest shown statement." It caused honest double votes, because an early vote can be shown by nobody.
- "An early vote writes only the signer file." If the attestation before it is lost in a power failure, the chain halts.
- "14 neighbours cannot stop finality for 7 s." That was the longest of 100 seeds.

## What the product's simulator found

- **A fence was reported by the round's term.** A validator whose fence ended in the next term said `Active` once the root was decided, although it could not vote
  for that root. If the old set needed it, the chain stood while every node looked healthy, and `signer recover` did nothing. The status now follows the open term.
- **The 3 s limit does not hold for every network.** Applying `3 s + 2 × vote delay` to all seeds failed for 7 seats with a delay of 110 ms and votes 200 ms late. After split
  votes, six delayed steps precede finality, not two. The bound for other sets is derived from `Δ` instead, and stands in `tilbury-promises` only.
- **A fault lasts until its last write completes.** A slow disk's fault of 181 ms started a write of 3 s, and the check counted the node as up meanwhile.

The first sweep of 200,000 seeds had 46 failures, and no fork or lag above 3:

- **One halt.** A seat that has sent an invalid signature was ignored until the next term. When such seats became honest and the quorum needed them, that term never came. A
  fixed expiry would let 14 seats force a bisection every few seconds for ever. Ending the exclusions when too little stake is reachable fails if other faulty seats send statuses. They
  now end after 1.5 s without a final block, so they cost nothing while the chain runs.
- **One pair of conflicting decisions** was the simulator's fault. With short slots an upgraded chain held an election before the adversary's first turn to give up keys, and the cap on
  weights raised its share to 36%.
- About 20 were syncs that waited for one silent or slow peer. The rest were faults whose effects outlast them: a job that started on a slow processor, and a slot clock that needs up to 60 s.

## What a reading and a mutation run found

- **Any seat could make every node fetch and verify a full block in every round**, because the batches of all held proposals were fetched. Now only those of proposals that can soon be acked are, so a
  seat causes that work in about 2 of 45 rounds.
- 75 conditions of the rules were disabled in turn, behind a switch in one build. The scripted scenarios missed 17. One was redundant and is gone, one is also enforced by the signer, and one only bounds
  the memory of attestations. The other 14 have a scenario now.
- A second reader found that two conflicting votes with invalid signatures turned off the search for evidence against their sender for a term, and that an ack was never repeated if the signer
  began a new wait during its write. Both are fixed. A seat can still push its real statements out of a node's four highest with unverified ones. A conflict that reaches two quorums remains provable.
- **A lost repeat was never sent again.** Peers fetch a proposal when they see an ack for it, but the ack of a repeat looks like a timeout's. With nodes in both a regular and a fallback order, the acks split three
  ways, none held a third, and the round lasted `16 T`. A node now resends the repeat that it has acked.

## The second sweep

Of 200,000 fresh seeds, 8 failed, all by the simulator's limit of 6 s for a node that catches up. None had a fork, a conflicting statement, a lag above 3 or a stall beyond its bound. Seven caught up
up to about 2 s too late, mostly because a lost request occupies its peer for the sync's silence timeout of 4 s. In the eighth, a Byzantine peer withheld its snapshot, and the other peers' snapshots
were replaced before the probe at 4 s, so the download waits for its timeout of 30 s. These are open. A shorter timeout would only move the limit; a request should be repeated at a busy peer, and a probe should ask for new offers.
