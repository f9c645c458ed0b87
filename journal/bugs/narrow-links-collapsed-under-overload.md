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
96,000 to 117,000 after. That is under half of what the relays could send.

With the final limit of 512 signatures, 11 of 12 seeds had a p99 of 3.6 to 4.8 s, and seed 4 had 7.6 s.

## The start of an overload

A trace of the bytes per second then showed that the loss is in the first 15 s. Over 78 s, the same code carried 9,600 transfers/s. In
the first second, every echo exceeds the timeout of idle links, so each batch gets a second relay, and the gateways, having excluded
all relays, queue 21 MB of broadcasts. They then refuse for 2 s. The blocks are small and still late, so the validators' limit falls
to its minimum, from which 4% per block took 15 s.

Now each relay whose echo arrives late adds 100 ms to the lowest timeout; a dead one adds nothing. The limit rises by 10%.

| change, seeds 0, 1, 2 and 4 | transfers/s in 18 s | worst p99 |
|---|--:|--:|
| none | 5,400 to 7,300 | 7.6 s |
| **the longer timeout** | 6,000 to 7,900 | 3.9 s |
| **10% per block** | 6,600 to 8,300 | 6.2 s |
| **both** | 7,700 to 8,900 | 3.8 s |
| one decrease per two late blocks | 5,400 to 7,400 | 7.6 s |
| excluded relays instead of a broadcast | 5,400 to 7,600 | 4.3 s |
| relays ranked by the age of their oldest batch | 5,500 to 7,300 | 7.3 s |
| the upload counts as full above 4,000 transfers/s | 5,800 to 7,700 | 4.3 s |

Over 53 s, both give 9,900 instead of 8,800 to 9,200 (two seeds). Refusing after 150 instead of 300 ms gained a little more. We left it
out, because an eager refusal had [already cost more elsewhere](slow-recovery-counted-as-a-full-upload.md).

**What remained:** No variant reached 9,300 in the first 18 s, since no node knows the links' capacity before they are full. If the
overload starts at genesis, the first block can become final later than P4's 3 s: in seeds 15, 22 and 23 of 32 before, and still in
seed 15. After a stall of 30 s at 3,000 transfers/s, such links need over 30 s for the backlog, before and after the change.

The [send window](../send-window.md) replaced the refusal by late echoes. It carries 9,700 to 10,300 transfers/s in the first 18 s, and the first
block is timely in all of the seeds 15 to 299. A stall on such links was not measured again.

**Cost:** A slow gateway adds the hop to a relay. Each slow relay delays the replacement of a dead one by 100 ms.

**Test:** `excess_over_the_links_capacity_is_refused`, `overloaded_links_carry_most_of_their_capacity` and
`overloaded_links_do_not_delay_the_first_final_block`.

**Wrong guesses:** One seed suggested a third more throughput, which was noise. A limit on relayed repetitions changed nothing.
Counting echoes made a slow but idle gateway refuse, because its batches of one transfer now had echoes. A limit of 1,024
signatures gave a p99 of 5.7 s.
