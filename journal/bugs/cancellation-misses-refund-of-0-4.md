# `batch cancel` misses a refund row that 0.4.0 has in flight

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** The row was paid after the cancellation had been reported.

**Cause.** 0.4.0 signs an online refund row without `unless_key`, and does not record its file.

**Fix.** A cancellation reports its result only once each such refund in the machine's journals has a receipt or has expired. It stays open for a journal on
another machine: nothing shows that transaction, and waiting for every possible one would add five minutes to each cancellation.

**Rejected.** Cancelling the refund's own key. It can belong to another file, and would end all refunds of that payment.

**Cost.** Up to that transaction's validity, 60 s by default, after an interrupted refund of 0.4.0.

**Test.** `cancellation_waits_for_a_refund_row_that_release_0_4_has_in_flight`.

**npm, C and the relayer.** They pay no files.
