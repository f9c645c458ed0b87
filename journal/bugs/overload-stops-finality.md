# Slow disks on every seat stopped finality

**Found by** the simulator, once a dropped assertion of its overload test was restored.

**How it showed.** With 2 s fsyncs on all 7 seats, nothing became final for 45 s.

**Cause.** A round's timers ran while its watermark was being written, and no proposal could leave before that write. By then
every rank was due, so each seat acked several proposals, and could not lock. The timeouts double only after 16 rounds, which took
longer than the fault. This was derived from the rules, and confirmed only by the fix.

**Fix.** The timers restart when the watermark reaches the disk, if that is more than `T` after the start.

**Cost.** None within the timing assumption.

**Test.** `overload_only_slows_finality`.

**Wrong guesses and rejected options.** The restart delayed a timeout ack that a second process had cancelled, which a scripted
test caught. Restarting only before the first ack, or only before the timeout, brought the stall back. The real mistake was
elsewhere: after a repeated wait a signer cannot propose in its round, so that round now times out at once, as after a restart.
