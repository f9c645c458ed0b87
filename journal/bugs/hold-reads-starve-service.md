# Reads of authorizations starve the service

**Found by.** A model tester who wrote none of the product, during the fixes: authorization_reads_starve_service.

**How it shows.** At 300 reads per second, over 40% got 504. No release has this.

**Cause.** Each held one of 128 permits while it waited for a later block.

**Fix.** They have 1,024 permits of their own.

**Cost.** Each read still waits for a block. On a saturated machine, the script had no 504, but a median of 11 s.

**Test.** Only the tester's script.
