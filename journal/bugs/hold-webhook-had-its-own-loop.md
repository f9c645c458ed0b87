# The hold webhook neither froze nor failed over

- **Found by:** a model tester who wrote none of the product (`open/consumers/conflict_in_hold_notice_freezes_nothing`,
  `open/consumers/silent_gateway_delays_hold_webhook`).
- **Symptom:** A fork in a notice left the state `usable`, without evidence. A hung gateway delayed an event by 55 s.
- **Cause:** Its subscription ran outside the consumer, on a copy of the trusted state, and never expected a receipt.
- **Fix:** The consumer owns that subscription, compares its state after each event, and passes it the same demand. `payments --totals` also discarded
  a conflict, and now stores it if the consumer is stopped.
- **Cost:** A second active connection while an invoice is open, with `--webhook`.
- **Tests:** the module `hold_notices`, `totals_that_reveal_a_fork_freeze_the_stopped_till`.
