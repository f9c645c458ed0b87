# Slow disks on every seat stopped finality

**Found by** the simulator, once a dropped assertion of its overload test was restored.

**How it showed.** With 2 s fsyncs on all 7 seats, nothing became final for 45 s.

**Cause.** A round's timers ran while its watermark was being written, and no proposal could leave before that write. By then
every rank was due, so each seat acked its own proposal and then an earlier one, and could not lock. The timeouts double only
after 16 rounds, which took longer than the fault.

**Fix.** The timers restart when the watermark reaches the disk, if that is more than `T` after the start and the node has not timed out.

**Cost.** None within the timing assumption.

**Test.** `overload_only_slows_finality`.

**Wrong guesses and rejected options.** A restart also after the timeout delayed the repetition of a timeout ack by 16 `T`, which a
scripted test caught.
A restart only before the first ack left the stall as it was.
