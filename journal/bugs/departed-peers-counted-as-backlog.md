# Batches of departed peers made a gateway refuse

**Found by:** a model tester of the core.

**How it showed:** After 1,500 short sessions with unsigned batches, an idle gateway refused 73% of 1,000 transfers/s.

**Cause:** Each origin counted for as much as the gateway itself, and anyone can create origins.

**Fix:** All origins without a seat together count as one.

**Cost:** None measured. Under a high load, batches come from seats.

**Test:** `unverified_batches_of_many_peers_count_as_one_origin`.
