# Late finality caused repetitions, and no back-pressure

**Found by:** the project's own search for why a saturated cluster recovers more slowly than with 0.2.0, by reading.

**How it showed:** In unit tests: a block that became final five slots after its arrival made the gateway repeat a batch that was newer
than that block, and left its rate unlimited.

**Cause:** 0.2.0 compared the final block's timestamp with the local clock. [Our fix for fast clocks](fast-clock-limited-a-gateway.md) replaced that
timestamp with the time of the finalization, and so lost the lag between the two. A saturated chain that finalized a block every
two seconds then counted as healthy. Each batch, and each copy that a client had hedged, was sent again after 3 slots.

**Fix:** Both count from the monotonic time at which the final block arrived. Each finalization lifts the limit for one slot, so late
votes still do not cap a gateway at 1,000 transfers/s.

**Cost:** A lost batch is repeated about a slot later, as in 0.2.0. No gain has been measured on real processes: see
[the open bug](saturated-machine-exceeds-the-stall-limit.md).

**Test:** `late_finality_limits_the_rate_from_one_slot_after_each_finalization` and
`late_finality_of_an_earlier_block_repeats_no_batch`.
