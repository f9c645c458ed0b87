# A slow clock in a stall made an old payment look new

- **Found by:** a model tester of terminals and the bridge, as an unconfirmed lead.
- **Symptom:** In a test, a new database processed the last payment before a stall.
- **Cause:** With a slow clock, the start was counted back from the latest block, which in a stall precedes the start.
- **Fix:** A clock that is provably behind takes that block's time as the start.
- **Cost:** With such a clock, a payment before the first connection needs `--first-sequence`. A lag that is shorter than the
  stall cannot be seen.
- **Test:** `new_database_with_a_slow_clock_takes_no_payment_from_before_a_stall`.
