# A fast clock limited a gateway to 1,000 transfers/s

**Found by:** the project's own records.

**How it showed:** With a clock 3.2 s ahead, 16,000 of 45,000 transfers were final in time.

**Cause:** A stall was inferred from the final block's slot and the local clock. The repetition of lost batches compared the same
two.

**Fix:** Both use the monotonic clock. The age of the block counts only until the node has finalized a block at the head.

**Cost:** At first, [slow finality no longer limited the load](late-finality-caused-no-back-pressure.md).

**Test:** `fast_clock_neither_limits_the_rate_nor_delays_a_repetition`.
