# The npm till took a lagging gateway for a wrong clock

**Found by.** A model that read the code; no tester had shown it.

**How it showed.** In a scripted lane, a lagging gateway or a suspension shortened new invoices.

**Cause.** The chain's time was estimated from the latest audit alone, on a clock that stops during a suspension.

**Fix.** The estimate is the highest lower bound of all audits, and at least the local clock. It falls below that clock only
after every gateway was asked and the newest block has advanced with the monotonic clock for 3 s. A step between the two
local clocks revokes that.

**Cost.** A clock that is ahead lengthens invoices: by up to 8 s for good, and by its whole error for the first seconds. If
every gateway lags from the start, that still looks like such a clock.

**Test.** `till.test.js`: "neither a lagging gateway nor a stall shortens an invoice", and the test of a clock that is an
hour ahead.
