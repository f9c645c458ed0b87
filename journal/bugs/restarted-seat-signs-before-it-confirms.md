# Restarted seats counted as up while they kept the others suspended

- **Found by:** the project's simulator, with seeds 300211 and 302153.
- **Symptom:** With 250 ms slots, a quorum counted as up after a crash, but nothing was signed, which violated P4.
- **Cause:** The [fix for one-sided resets](copy-signs-after-a-one-sided-reset.md) made a seat confirm no wait for 3 s. Its own wait
  lasts four slots, so it was active after 1 s, beside seats that needed its answer.
- **Fix:** No wait ends in the first 3 s of a process.
- **Cost:** A new final block no longer shortens the wait below 3 s. The halt itself is as long as before this fix.
- **Test:** Both seeds, and `waits_for_a_new_final_block_and_then_raises_the_round_watermark`.
- **Wrong guess:** The cost of that fix was derived for 750 ms slots, where the two durations are equal.
