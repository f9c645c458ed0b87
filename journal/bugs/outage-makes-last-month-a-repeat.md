# After an outage, an earlier batch counts as a repetition

**Found by.** A model tester who wrote none of the product: outage_makes_last_month_a_repeat.

**How it shows.** February got `possible_repeat`. No release has this.

**Cause.** A run without a gateway marked its rows as due since the journal's last receipt. The first fix excluded only the receipts that were over an hour
older than that run, a margin for a corrected clock, so the refusal remained within that hour.

**Fix.** A run stores its start with the boot ID and the monotonic time. The next run subtracts the elapsed time from that of its proven block, which needs no
correct clock. The hour remains only across a reboot, where no clock bounds the elapsed time.

**Cost.** A payment of another journal in the two or three seconds before the outage, the age of a final block, still counts as a later one.

**Test.** `outage_does_not_make_a_recent_batch_of_another_machine_a_repetition`, `outage_does_not_make_last_month_a_repetition`,
`clock_that_is_set_back_hides_no_payment_since_an_outage`.

**npm, C and the relayer.** They compare no batches.
