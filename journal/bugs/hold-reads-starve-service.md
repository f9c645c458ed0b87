# Reads of authorizations starve the service

**Found by.** A model tester who wrote none of the product, during the fixes: authorization_reads_starve_service.

**How it shows.** At 300 reads per second, over 40% got 504. No release has this.

**Cause.** Each held one of 128 permits while it waited for a later block.

**Fix.** They have 1,024 permits of their own. That left a median of 11 s on a saturated machine, because each read verified a proof at every poll. Reads that
arrive within 100 ms now share one poll for the present block, and each proves its hold only before and after that.

**Cost.** Up to 100 ms and one round trip per read of an open hold.

**Test.** `reads_of_an_open_hold_share_the_wait_for_a_block` counts the requests. The latency at 300 reads per second was not measured again.
