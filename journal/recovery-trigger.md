# When to build a recovery block

## Problem

A recovery block repairs split votes, but it and its child raise the lag to 4 or more. So the trigger must fire for
every real split, and colluders below a third must not be able to fire it.

## Options

1. **Conflicting votes are visible and nothing was justified for 3 s.** Rejected on paper: 14 consecutive colluders
   propose nothing for 10 s and send votes for a rival block. The next honest proposer then recovers without need.
2. **Count latest votes.** A vote does not show a commit vote or a watermark that `signer recover` raised, and both block a
   seat as well. Statuses carry the signer's watermark instead.
3. **The choice.** Recover at once if a third of the stake is blocked. Otherwise require that blocked seats and voters are a
   quorum, and that 1.5 s have passed since *this validator decided* the next block. A certificate for the recovery
   block needs such honest validators with more than a third of the stake. Their votes make every other honest
   validator vote, so without a real split the block is justified first.

The recovery block goes directly on the head, through the same ack rules as any block. Honest validators vote only on
certified branches, so the head is never below their votes by more than a failed attempt, and empty filler blocks are
not needed.

## What the simulator found

- The first version did not recover while the watermarks showed a quorum for one block, to tolerate very late votes. A
  Byzantine seat claimed the majority's watermark, never sent the vote, and stopped the chain for good (seed 2485).
  The condition is gone.
- The first version kept a certified recovery block binding after the blocks below it were justified after all, and held
  back commit votes for it. Nobody could vote for that block any more, so a second recovery followed, with a lag of 4
  (seed 7395). A block whose source is below the justified block now binds nothing.
- A node 7 blocks behind counted as caught up, fetched the blocks one by one, and kept its proposer slots meanwhile (seed
  5159). The limit is 3 blocks now, and beyond it the node syncs at once.
- After a partition, the 1.5 s timeout of the validators that had voted on the losing side pushed the recovery past the
  3 s that P4 allows (seed 15372). A validator that is blocked itself knows that the split is real, and skips the
  timeout. Without an ack round that shortcut loops forever, because the validator votes for its own recovery block alone.
