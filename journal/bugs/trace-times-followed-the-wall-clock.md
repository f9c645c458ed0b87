# A backward clock step could hide a stall from `bench`

**Found by.** A review of the checks that were loosened between 0.1.0 and 0.2.0.

**How it showed.** By reading only.

**Cause.** Traces used the wall clock, and their readers force the times to rise. After a backward step, everything within its
length seemed to happen at once.

**Fix.** A process reads the wall clock for its first record, and the monotonic clock from then on. The readers still order the
records across a restart.

**Cost.** None.

**Test.** None: no test steps the machine's clock.
