# A slow clock ends the feed early, or refuses a position

**Found by.** Model testers who wrote none of the product, during the fixes: slow_clock_rejects_valid_feed_position and
slow_clock_ends_feed_before_final_payment.

**How it shows.** With a clock 5 s behind, a valid position got `position_ahead`.

**Cause.** Only the local clock said which block follows the request.

**Fix.** The client's present-state query decides, which also has a height bound.

**Cost.** `until_current` ends up to one audit later.

**Test.** `faketime_feed_with_a_slow_clock_accepts_a_new_position_and_ends_after_it`.
