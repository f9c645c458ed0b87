# Keeping the lag at 3 against colluders without a second round on every block

## Problem

A validator has one vote per height. If 14 of 45 seats withhold their votes, all 31 honest votes are needed, so a
single honest vote for a different block blocks that height. The way on is a recovery block and its child: a lag of
at least 4, which breaks P4. So the honest validators must reach agreement on each block *before* they vote.

One round of acks is not agreement. Colluders show their acks to one validator, which then votes, while the next
proposer builds a rival that everybody else acks. A second, locking round is agreement, but it costs a network delay on
every block, and with acks and votes 400 ms late three delays no longer fit into the two slots that the lag limit allows.

## Options

1. **No round**: vote on receipt.
2. **One round**: vote on a quorum of acks.
3. **Two rounds**: vote on a quorum of locks.
4. **Fast Byzantine Paxos**: vote at once on 44 of 45 acks, and on the locking round otherwise. Not built. It is safe under
   any delay, but the bound `n >= 3f + 2p - 1` allows one missing seat. With two seats down it is option 3, whose cost
   is in the table. With none down it waits for the slowest region instead of the fourth of five.
5. **Adaptive**, the choice: vote at once on a quorum of acks that forms within its own slot, and on the locking round
   otherwise. Acks are signed, so the quorum is a certificate that the voter relays. An ack of an early, uncontested
   block promises a *hold*: its sender acks only descendants in the next slot, which gives the relay time to arrive.
   Only such acks count for the fast path.

The observation behind 5: P4 already assumes connected validators, so the fast path may use a delay bound. The wait that
a synchronous protocol needs can be put on *conflicting acks* instead of on votes, and honest proposers cause none.

## Measurements

Virtual time, the product's state machine, 45 seats and 15 on standby, the five-region reference network, execution
5 ms, fsync 3 ms, 640 slots with three handoffs of 15 seats. Latency is from submission in any region to a
direct-child proof at a gateway in any region.
`cargo test --release -p tilbury-consensus --test consensus -- --ignored --nocapture` prints both tables.

Slots filled % / maximum lag / p50 ms / p99 ms, at commit b5d02f8:

| acks and votes late, seats down | no round | one round | two rounds | adaptive |
|---|---|---|---|---|
| on time | 100 / 2 / 1384 / 1813 | 100 / 2 / 1479 / 1903 | 100 / 2 / 1581 / 2004 | 100 / 2 / 1479 / 1903 |
| +200 ms | 100 / 2 / 1584 / 2013 | 100 / 3 / 1879 / 2303 | 100 / 3 / 2181 / 2604 | 100 / 3 / 1879 / 2303 |
| +400 ms | 100 / 3 / 1786 / 2220 | 100 / 3 / 2281 / 2710 | 80.2 / 3 / 3054 / 3895 | 100 / 3 / 2281 / 2710 |
| +900 ms | 74.6 / 3 / 3415 / 4427 | 66.5 / 3 / 3978 / 4755 | 40.2 / 3 / 6038 / 7170 | 40.2 / 3 / 6038 / 7170 |
| on time, 14 down | 100 / 2 / 1447 / 1882 | 100 / 2 / 1601 / 2036 | 100 / 2 / 1768 / 2203 | 100 / 2 / 1601 / 2036 |
| +400 ms, 14 down | 100 / 3 / 1850 / 2295 | 100 / 3 / 2404 / 2851 | 66.8 / 3 / 3530 / 4135 | 99.5 / 3 / 2414 / 3091 |

Against 14 colluders at random seats (`tests/consensus/colluders.rs`), 30 runs of 90 slots, shortly before commit 358b724. Runs with a lag above 3 /
maximum lag / slots that yield a final block % / longest stall ms:

| | no round | one round | two rounds | adaptive |
|---|---|---|---|---|
| 14 colluders | 30 / 10 / 77 / 59795 | 6 / 5 / 93 / 3830 | 0 / 3 / 92 / 2960 | 0 / 3 / 92 / 3935 |

The adaptive policy has the latency of one round wherever the acks fit into a slot, also with 14 seats down, and the
lag of two rounds under attack. It pays in four places:

- One signature, one aggregate verification and one `Lock` broadcast per validator and slot.
- An equivocation early in a slot can cost the next slot too, because of the holds.
- Acks that take longer than a slot fall back to two rounds.
- If colluders act while honest validators are cut off or slower than 3/4 of a slot, votes can still split. Option 3 has
  no such case. Safety is not involved, and the recovery rule repairs it.

## In the fault simulator

100,000 random seeds with partitions, crashes and colluders. None broke safety. The table counts P4 violations: a lag
above 3, or 3 s of honest slots without a new final block, more than 3 s after a fault. The adversary changed between
the rows, and a sixth of the adaptive rows' seeds run without acks to provoke splits.

| version | lag | stall | deadlock |
|---|--:|--:|--:|
| 3ca3c8b, every ack is held | 13 | 19 | 5 |
| ece9b46, holds per ack, every late lock deferred | 9 | 72 | 12 |
| ece9b46, two rounds | 1 | 6 | 0 |
| 6927ea6, the rules of `docs/consensus.md` | 2 | 11 | 0 |

In both remaining lag cases (seeds 11313 and 94574) a validator that receives but cannot send votes alone, and a
colluder gets a rival certified. Not built: requiring, for a fast decision, that peers' statuses show that they hear
this node. It would cover the long cut of 11313, and not the cut of 94574, which starts in the same slot. The stalls
that were traced have acks 200 ms late and lose an honest slot to a rival block. The fixes were chosen from failures
in this same seed range, so fresh seeds may fail somewhat more often.

Holds now [end by timeouts](hold-release.md), which makes such splits rarer.

So the fast path is not free under faults. Two rounds is the stricter policy for P4, and misses the latency targets
and the slot target at +400 ms. `AckPolicy::TwoRounds` selects it.

## What went wrong on the way

- **Binding every certificate at once allows a livelock.** Found on paper. Colluders complete a certificate privately,
  and release it to one validator just before an honest proposal on the other branch. That validator refuses, the
  proposal gets 30 acks, and the colluders now hold a hidden certificate for *that* branch. So a late certificate does not
  bind in the slot whose proposer cannot know it.
- **Building on the branch with the most acks** lets colluders steer consecutive proposers to alternate branches, and
  each switch renews a hold. Proposers build on the latest proposal instead.
- **One ack for both sets at a handoff** lets an ack that obeys the old set's lock count against the new set's lock. Acks
  name their term.
- **An ack window of one slot** stops the chain when every delay exceeds a slot, as on an overloaded machine. Agreement
  depends on the order of a validator's acks and not on their time, so the window is 3 s.
- **Evicting acked blocks after 6 s** left a certificate that appeared after a long partition without anyone who could
  serve its block (simulator seed 3627). Acked blocks stay until they are obsolete.
- **Holding every ack** made a block that arrived at the end of its slot waste the next slot, and let a cut-off validator
  vote alone in the disorder after a partition. A validator now promises a hold only early in the slot, after an ack in
  the previous slot, and without a known rival.
- **Deferring every late lock** to the next slot's ack then added up to a slot to the locking round, and more than tripled
  the stalls. Only a certificate with a rival is deferred.
- **A later certificate for an already justified block** released the lock of a validator that had voted (seed 11319).
  Only a certificate that itself binds releases an earlier one.
