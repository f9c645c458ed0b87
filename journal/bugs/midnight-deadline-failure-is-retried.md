# A failure under a deadline at midnight is retried

**Found by.** A model tester who wrote none of the product, during the fixes: midnight_deadline_failure_is_retried.

**How it shows.** A run without `--deadline` paid the failed order.

**Cause.** The deadline looked like the default one of a signed file.

**Fix.** Only one second after midnight counts as that.

**Cost.** The failure of a file that 0.4.0 has prepared is final, and needs a new name.

**Test.** `failure_under_a_distant_deadline_at_midnight_is_final`.
