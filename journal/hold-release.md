# Ending a hold by messages instead of by time

## Problem

With [the adaptive ack policy](ack-rounds.md), 38 of 200,000 simulator seeds exceeded a bound of P4. Reading all of them gave
three causes.

1. *Lag 4 or 5 (9 seeds).* A validator decided fast and was cut off. The others' holds ended with the next slot, a colluder got
   a rival certified and withheld its vote, and the recovery ended more than 3 s after the heal.
2. *Stalls.* A proposer missed the previous block and built a rival. The holders refused it although nobody had decided.
   The next block took two ack rounds. With acks 200 ms late that is slightly more than 3 s.
3. *A lock on a dropped block.* The next term's set certified a block whose fork then lost. Everyone dropped it, so nobody
   could see that the lock no longer bound, and it lasted its 6 s.

The first two have one root: a hold had a fixed length, which was too short for a cut and too long otherwise.

## Options

- **Two rounds always.** It has no holds, and misses three latency targets and the slot target at +400 ms.
- **A fast path only while every audible seat acks and votes.** It would pass the simulator, whose colluders always withhold
  their votes. A colluder that behaves until the cut defeats it, so it would only hide the failure. Not built.
- **Holds that name the seats which the holder hears.** It covers long cuts, and not one that starts in the slot. Not built.
- **Release by timeouts**, the choice. Only a seat that received the hold can have used it, so the holder waits for each of
  them to say "not me". That needs no delay bound, and usually takes one message delay instead of a slot.

A Byzantine seat can withhold its timeout for ever. The observation that makes this harmless: a hold never *has* to end, if
honest proposers extend the held block. That works while holds do not conflict, so a hold now needs the previous slot's
certificate for its parent. Only two proposals in one slot can then be held against each other, and only a hold on a block with an
earlier sibling still ends by time. What is left of cause 1 needs such a sibling, a cut of 24 s, or a restart of the holders.

The price: the first block after a missed slot takes two rounds, and a slot without a fast decision costs one more broadcast.
An undisturbed slot costs nothing. In the named scenarios, p99 moved by at most 5 ms with 0, 200 and 400 ms of vote delay. It rose
from 2,109 to about 2,170 with 14 seats dying and from 8,808 to 10,135 with 14 neighboring colluders, and fell from 2,595 to
1,982 with an equivocating proposer.

## Each further change

Failures are too rare to compare. So these runs kept only the hard seeds (at most 10 seats, wide-area delays, acks 200 ms late, at
least one fault), and *tightened* the stall limit. Counts below about 10 differ mostly by chance.

| change, added to those above it unless it was dropped | stalls over 2.5 s, seeds 0..50000 | outcome |
|---|--:|---|
| timeouts, ancestors served with a block, lost forks kept as invalid blocks | 32 | kept |
| no wait for the lag limit unless a vote is in transit; no wait for an outvoted rival | 27 | the first kept; the second alone changed 33 to 34 in a larger run |
| defer a late ack if someone reports a conflicting hold | 28 | dropped |
| defer a late ack if a later rival is known | 27 | dropped |
| proposers ignore holds that they can see will be released | 28 | dropped; 41 against 33 in the larger run |
| defer every ack for an ended slot | 23 | kept |
| holders relay the block to the next proposer; no backup after a disconnection within the slot | 9 | kept |
| a proposer waits 200 ms for the missing block of an audible predecessor | 4 | kept |
| a backup waits 300 ms after a quorum becomes reachable | 5 | dropped |
| every proposer waits so | 7 | dropped |

The larger run is seeds 400000..550000 with a limit of 2.6 s. Two last changes came from single seeds: an exemption ends at the
delay bound, and an ack that changes the branch is deferred from then on. They left the larger run at 34. Of its seeds and those two, 7
exceeded the real limit before and 3 after.

Not waiting for a rival of an earlier slot, or for one that a third of the stake outvoted, gave 37 in the larger run, and was dropped.

## Full runs

| rules | seeds 0..100000 | a range not used before |
|---|--:|--:|
| before | 13 | 25 |
| 2f1d639: all of the above | 0 | 3 (1000000..1100000) |
| with the fixes for two of those three | 1 | 5 (2000000..2100000) |
| bee3099, which changes only the wait at start | 4 | 5 (3000000..3100000) |

The two were lags after a restart of everyone. A certificate that arrived during the wait at start kept its exemption, and one that
arrived before the node's first ack got one, so the others certified a rival of a block that one validator had voted for. The
last two rows also change [the wait at start](start-up-wait.md). Any further message gives every seed another course, so the
differences between the last three rows are chance, and the 0 was luck: the rate is about 4 in 100,000. For the same reason nine open
seeds pass on bee3099 without a fix, and 55298, which had passed, exceeds the limit by 75 ms and is listed as open.

## Open

The three lags that were read (2049840, 3066388, 3077114) begin alike: a needed validator is cut off, a colluder's
vote makes it look blocked, and the others start a recovery although no honest votes have split. Not tried: starting a recovery
only if the blocked seats could not all be Byzantine, or if the silent seats could not complete the quorum. That would stop the
chain where a recovery now keeps it going, so it needs its own comparison. [rare-stalls.md](rare-stalls.md) has it.

## Wrong guesses

- That releasing early is a pure gain. A released holder acked the rival late, while the next proposer, which had its earlier
  report, went back to the held block. Both slots were lost. Three rules aimed at exactly that race gained nothing. What
  helped was to prevent the rival, by relaying the block.
- That a proposer should always wait for a missing predecessor. If that one is dead, the 200 ms only add to the gap.
- That a certificate for an unknown block releases a hold. It may be a descendant, and in its exempt slot the lock would not
  bind either. Only a known conflict releases.

The simulated colluders were extended with the change: they withhold timeouts, send false ones, and claim holds on lost blocks.
