# A test of refunds depended on a timeout

**Found by.** One failure of `every_refund_of_a_payment_counts_once` on an overloaded machine, whose log was lost.

**Cause.** The test, not the product. With the process stopped for 6 s at random times, 16 of 75 runs failed. A request had timed out after 5 s, so either the till's search ended
without its refund, which the next audit repeats, or the totals were a lower bound and said so. Pauses of up to 1.2 s failed none of 400 runs.
Two earlier runs with a pause of 1 s, on cores that other tests saturated, had the first symptom too. Their requests were not logged.

**Fix.** The till's response timeout is that of the test. The totals are requested until they are complete, and a lower bound is checked too. None of 84 runs with the same pauses failed.
