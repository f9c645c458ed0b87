# A slow clock in a stall made an old payment look new

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** A restored bridge whose clock was 30 s behind paid out the last payment before a stall again.
- **Cause:** With a slow clock, the start was counted back from the latest block, which in a stall precedes the start.
- **Fix:** If a new or copied database gets a payment before its first audit, it waits for four more final blocks. Their time, less
  the elapsed monotonic time, dates the start without the local clock.
- **Cost:** About 3 s for that one payment. If the chain stalls for 15 s just then, the process stops and asks for
  `--first-sequence`.
- **Test:** `payment_before_the_first_audit_of_a_new_database_waits_for_four_later_blocks`,
  `payment_before_the_first_audit_of_a_new_database_stops_it_in_a_stall`,
  `block_after_a_stall_dates_the_start_of_a_database_whose_clock_is_behind`.
- **Wrong guess:** The first fix distrusted the clock only if the latest block was not current by it. But that block looks current
  whenever the clock's error equals the length of the stall.
