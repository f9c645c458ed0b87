# A seat with round trips of 3.2 s never reconnected

**Found by** a model tester who wrote none of the product: `validators/slow_link_never_reconnects`.

**How it showed.** After a pause, every dial timed out, and the chain halted while the delay lasted.

**Cause.** Two round trips shared a timeout of 4 s. The listener also closed a new session after 3 s, before the dialer's first frame could arrive.

**Fix.** The dialer doubles that timeout after each expiry, up to 32 s. The listener allows 18 s per stage, and adds the handshake's duration to the
timeout of the first frame.

**Cost.** An idle inbound handshake stays for 18 s, within the same limit of 512.

**Test.** `connects_at_round_trips_above_the_silence_timeout`.

**Wrong guesses and rejected options.** A fixed 32 s at the dialer would delay the recovery from a partition that starts during a handshake.
