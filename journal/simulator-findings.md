# What the simulator found

No run has violated P1, P2, P3 or the supply, on any commit. Every finding concerns liveness. A change to consensus
changes the course of every run, so a seed that passes after a fix shows little. Each fix was judged by a new full run.

The figures below predate [the release of holds by timeouts](hold-release.md), which has the later runs.

## Full runs

| commit | seeds | failed | of which deadlocks |
|---|--:|--:|--:|
| `4cc7007` | 20,000 | 10 | 4 |
| `3ca3c8b` | 100,006 | 37 | 5 |
| `ece9b46` | 100,000 | 93 | 12 |
| The same with two ack rounds on every block | 100,000 | 7 | 0 |
| `6927ea6`, with colluders that aim at the hold window | 100,000 | 13 | 0 |
| `4819274`, the same rules on the fresh seeds 100,000 to 199,999 | 100,000 | 25 | 0 |

The fresh failures, which `hold-release.md` traces: 100627, 104355, 106113, 114494, 115960, 120418, 123627, 130638, 131552, 134690, 135139,
141027, 142685, 144357, 145154, 150507, 153125, 156749, 159094, 161821, 167734, 174196, 175100, 183224 and 193453. Twice
the rate of the first range shows how much of that range's result came from fixing its own seeds.

## Causes

| seeds | symptom | cause | outcome |
|---|---|---|---|
| 2485, 11319 | deadlock after a split | A Byzantine seat claimed the majority's watermark in its status and withheld the vote. The claimed voters were a quorum, so nobody proposed recovery. | Claims no longer prevent recovery. |
| 7395 | lag 4 | A recovery block got a withheld certificate, and the chain then advanced normally. The certificate still bound everyone to a block that nobody could vote for. | Such a block no longer binds. |
| 11319 | split | A certificate for the block that was already justified replaced a lock. The validator then proposed a rival of its own vote. | Only a binding certificate releases a lock. |
| 12496, 16075, 15372, 40591 | lag 4 or 5 for 0.1 to 1.5 s too long | A validator that was cut off took the fast decision, the others certified a rival with a colluder, and the colluder withheld its vote. The recovery timeout, a Byzantine slot and two blocks exceed 3 s. | Late or contested blocks get no hold and no fast decision. Two ack rounds avoid the split, at one network delay per block. |
| 17470, 31053 | stall of 3.1 to 3.3 s | Returning validators fetched 3 to 7 blocks one per round trip, and started a sync only after 1.5 s. | They sync at once. |
| 20915, 26236, 68377 | stall of 3.0 to 3.3 s | A proposal on a stale view, or a colluder's late one, created holds that cost the next honest slot. | Late or contested blocks get no hold. |
| 1535, 14944, 17919 | stall of 3.0 s or slightly more | With votes 200 ms late, two proposals in one slot cost the next slot, and the locking round then needs three delays. | Partly fixed; the rest is open. |
| 50027 and 11 others | livelock without acks | The fix that lets a blocked validator skip the recovery timeout: without an ack round it decides its own recovery block alone, votes one height above the others, and is blocked again. | The shortcut requires an ack round. |
| 62351 | deadlock | A fault of the simulator; see `simulator-design.md`. | Fixed. |

## Wrong guesses

- That a fix for the attack at hand leaves the adversary as strong as before. Once late proposals got no hold, the
  colluders' late proposals could not reach a fast decision, and their seeds passed for that reason. They now also aim
  at the end of the hold window.
- That the hold rule only removes failures. The full run after it had more stalls than the one before, and 71 of its 72
  stalls had votes 200 ms late. More slots took the locking round.

## The checks were not relaxed

Of the 13 remaining failures, 11 are stalls of 25 to 300 ms over the limit, and 2 are late recoveries from a split.
Starting the 3 s at the first justified block, exempting the slot
after a Byzantine one, or dropping the 200 ms vote delay from the generator would each hide some of them. None was done.
The seeds are listed in `crates/tilbury-simulator/tests/simulation/regressions.rs`.
