# Narrow links collapsed under overload

**Found by:** the project's own records.

**How it showed:** In the simulator, with 30 Mbit/s links and 16,000 transfers/s offered.

**Cause:** A gateway below 4,000 transfers/s sent every batch to every peer itself, which needs three times its upload. The
congestion check also ignored overdue echoes, so it cleared under the worst congestion.

**Fix:** For 30 s after a delivery delay above 350 ms, all batches go to relays, and the gateway refuses while late echoes cover
512 signatures. These are single runs of about 18 s, with a count of echoes in place of signatures:

| change | final transfers | p99 |
|---|--:|--:|
| none | 92,525 | 8.8 s |
| always use relays | 116,854 | 3.7 s |
| relays after a high delivery delay | 95,998 | 6.7 s |
| that, and overdue echoes count | 108,908 | 4.0 s |
| that, and repetitions use relays | 121,901 | 3.6 s |
| that, and excluded relays are used if no other is left | 115,499 | 3.6 s |

Over four seeds, the p99 fell from 6.9 to 9.1 s to 3.5 to 4.3 s. The throughput did not change: 90,000 to 116,000 before, and
96,000 to 117,000 after. That is under half of what the relays could send, and remains open.

With the final limit of 512 signatures, 11 of 12 seeds had a p99 of 3.6 to 4.8 s, and seed 4 had 7.6 s. So the collapse is rarer, and
not gone.

**Cost:** A slow gateway adds the hop to a relay.

**Test:** `excess_over_the_links_capacity_is_refused`, and `known_issue_overloaded_links_carry_most_of_their_capacity`.

**Wrong guesses:** One seed suggested a third more throughput, which was noise. A limit on relayed repetitions changed nothing.
Counting echoes made a slow but idle gateway refuse, because its batches of one transfer now had echoes. A limit of 1,024
signatures gave a p99 of 5.7 s.
