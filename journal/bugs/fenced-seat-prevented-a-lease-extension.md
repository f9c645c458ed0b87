# A fenced seat kept a slow seat suspended

**Found by** a model tester who wrote none of the product: `validators/fenced_seat_prevents_lease_extension`.

**How it showed.** With one of four seats fenced and one at round trips of 3.2 s, the chain halted.

**Cause.** The fenced seat answered in time, so the others saw a timely quorum and extended no lease.

**Fix.** Only seats that sign count towards the timely quorum.

**Cost.** Leases of slow seats can also be extended while a quorum is still starting.

**Test.** `fenced_seat_does_not_replace_a_slow_seat_in_the_quorum`.
