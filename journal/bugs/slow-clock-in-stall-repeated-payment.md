# A slow clock in a stall made an old payment look new

- **Found by:** a model tester of terminals and the bridge, as an unconfirmed lead.
- **Symptom:** In a test, a new database processed the last payment before a stall.
- **Cause:** With a slow clock, the start was counted back from the latest block, which in a stall precedes the start.
- **Fix:** Unless the latest block is current by the local clock, the start is no earlier than that block.
- **Cost:** With such a clock, or in a stall, a payment before the first connection needs `--first-sequence`. If the clock's error
  equals the length of the stall within 9 s when the first proof arrives, the inputs are those of a new payment. That stays open:
  `known_issue_clock_error_that_equals_a_stall_repeats_no_payment`.
- **Test:** `new_database_with_a_slow_clock_takes_no_payment_from_before_a_stall`.
