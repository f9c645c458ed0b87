# A clock that started seconds ahead extended invoices

- **Found by:** the project's own known issues.
- **Symptom:** With a clock that was up to 8 s ahead from the start, invoices lasted that much longer.
- **Cause:** A recent audit confirmed the local clock, and a block counts as recent for 8 s.
- **Fix:** If the local clock is ahead of the clocks of all gateways, their time limits the estimate. Final blocks still bound it from below, so gateways
  with slow clocks shorten an invoice by at most the age of their latest block.
- **Rejected:** Following the blocks alone. Gateways that lag by seconds would then shorten every invoice.
- **Still open:** An error of up to 3 s, which a header with whole seconds and an unknown delay cannot show
  (`known_issue_clock_that_starts_seconds_ahead_extends_invoices`). Measuring each request's round trip would narrow it further, and was not tried.
- **Elsewhere:** The npm till had it too (`till.test.js`: "a clock that starts 6 s ahead ...", which failed before). C has no invoices.
- **Tests:** `clock_that_starts_seconds_ahead_extends_no_invoice`, `clocks_of_the_gateways_correct_a_clock_that_starts_seconds_ahead_but_not_below_the_final_blocks`.
