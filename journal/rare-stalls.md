# The last stalls and lags in the simulator

## Problem

After [hold-release.md](hold-release.md), 4 to 5 seeds in 100,000 exceeded a bound of P4, and 11 were open. That is too rare to
compare rules. Two temporary changes to the generator, for at most 10 seats, made the failures frequent:

- *Slow*: round trips of 240 to 300 ms, votes 200 ms late, 50 ms of clock skew. The runs counted each seed's longest gap.
- *Cut*: as many colluders as the bound allows, and three partitions of single nodes, of 1.5 to 12 s.

## Stalls

Seeds of the slow mix with a gap above 2.6 / 2.8 / 3.0 s. The last count is mostly chance.

| change, seeds 0..24000 | count | outcome |
|---|---|---|
| none | 88 / 33 / 11 | |
| A: no deferral of a late ack if its block was timely and is on the selected branch | 70 / 26 / 8 | kept |
| B: proposers learn of holds from acks, not only from timeouts | 82 / 33 / 10 | kept |
| C: a seat that becomes reachable gets the status and the unjustified blocks | 75 / 30 / 10 | kept |
| D: a proposer waits for a held block that it lacks | 84 / 34 / 12 | kept |
| E: announce instead of building while stalled | 85 / 35 / 11 | dropped |
| A to E | 50 / 13 / 3 | |
| A, and F: no wait for a rival that cannot reach a quorum | 59 / 22 / 8 | kept |
| holds on any block without a known conflict | 124 / 75 / 39 | dropped |
| no exemption because of an earlier certificate | 88 / 33 / 10 | dropped |
| no wait for a rival's certificate | 98 / 36 / 14 | dropped |
| A, and that wait doubled | 178 / 88 / 39 | dropped |
| A, and no conflicting ack while the last ack may be certified | 73 / 28 / 9 | dropped |
| A, and no exemption for the certificate of the last ack | 76 / 27 / 9 | dropped |
| A, and a proposer prefers its last ack to a held block | 67 / 29 / 11 | dropped |

| change, seeds 0..36000 | count |
|---|---|
| A to F | 70 / 23 / 6 |
| without B; C; D; E | 86 / 30 / 8; 89 / 32 / 15; 78 / 25 / 6; 68 / 25 / 7 |
| a proposer's wait of 130 or 60 ms instead of 200 | 74 / 28 / 9; 98 / 33 / 14 |
| no hold on a backup's block just after the first proposer fell silent | 73 / 23 / 7 |
| no wait for the missing block of an audible predecessor (kept, since B and D cover it) | 68 / 23 / 4 |
| a17aa2e | 79 / 25 / 6 |

The unchanged rules would have about 132 / 50 / 16 in that range, so the gain is a factor of about 2.

Single seeds showed four defects:

| seed | cause | fix |
|---|---|---|
| 35880 | Every retry for a block went to its only known signer, which was paused. | A retry also asks other seats. |
| 4023475 | Probably a delayed timeout that replaced a later one. | Only the latest slot's report counts. |
| 69797 | Three syncs in a row began with a peer that did not answer. The real node waited 4 s for each. | Hedged requests, in the node and in its model. |
| 2081093 | The check counted time in which the outgoing set had no quorum, once that set no longer governed. | The 3 s begin when every governing set has a quorum. |

## Lags

| change | lags / stalls, seeds 0..48000 of the cut mix |
|---|---|
| none of the following | 22 / 2 |
| a recovery waits until 6 s after the reachable stake last fell | 10 / 1 |
| a sibling that a later certificate passed over ends no hold | 12 / 16 |
| unless the validator is locked on it | 13 / 2 |

The last rule removes a way to split the votes: a colluder builds a sibling for an old slot, which ended the holds by time. The count
did not fall, but only 3 of the 13 remaining lags begin with a split. The others begin with a needless recovery during a cut of more than 6 s.

**That case cannot be closed for free.** An honest seat with a raised watermark and 14 dead seats look exactly like a Byzantine claim and a
validator that is cut off. The first needs a recovery, and the second is harmed by one. Waiting 24 s, or 6 s, whenever unreachable seats could
complete the quorum failed the test of the first case, `split_of_one_needed_seat_is_recovered_after_the_timeout`. So only a
recent loss is waited for. That still has a price, which the independent review measured: with a real split and a seat that has
just fallen silent, the longest gap is 8.25 s instead of 3.0 s. I kept the rule, because that case already breaks P4's lag bound and
needs a split, whereas one colluder can fake a split whenever a needed validator is cut off.

In seed 82508 a node without a seat took a colluder's recovery block on a lost branch for its head. A recovery block now counts
as the head only once honest seats have agreed on it. The simulator still checks the height of every honest proposal.

## Full runs

| commit | seeds 0..100000 | a range not used before |
|---|--:|--:|
| bee3099 | 4 | 5 |
| ff80e1a | 2 | 1 (4000000..4100000) |
| a17aa2e | 1 | 4 (6000000..6100000) |
| ecb12d8 | 1 | 1 (7000000..7100000) |

None of the ten failures since ff80e1a is a lag. Seven seeds are open, by 50 to 400 ms. Four of them stall at genesis, where the first
final block needs two blocks. Of the ten open seeds that now pass, 69797, 82508 and 2081093 have a fix of their own. The others may
pass by chance, because any further message gives a seed another course.

## Wrong guesses

- That a late certificate against the next proposal, the most frequent pattern in the logs, needed a rule of its own. Three such rules
  gained nothing. Getting blocks and holds to the proposer sooner did.
- That a conflicting lock shows that a seat will not ack a rival. A colluder sent one, and the proposer did not wait (seed 97101). F uses acks only.
- That D and the recovery's wait were harmless as first written. The independent review found that one Byzantine seat could delay every
  proposal by 200 ms with an invented hold, and every recovery to 24 s by going silent repeatedly. The simulated colluders do
  neither. D now applies only without the previous slot's certificate, and the wait is at most 6 s.

## Protocol version 4

Of the seeds 3000000..3100000, b9d3ef51 passes 99,998. No seed violated a safety check.

| seed | failure | cause, from its log |
|--:|---|---|
| 3003144, 3039848 | no final block for 7.4 and 10.2 s | The upgrade from version 1 delays finality until past a handoff. Then 4 of the 10 incoming seats crash, so the new term has no quorum. The check takes its sets from the final chain, which lacks that election, and so expects progress. P4 does not apply in that window, but the simulator applies it earlier than the promise does. The check was left as it is, so both seeds still fail. |
| 2014699, of an earlier range | 3,025 ms instead of 3,000 | Two rival roots, with one Byzantine seat of 10 and round trips of 296 ms. It is a known issue with a test. |
