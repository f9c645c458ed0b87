# A wrong clock misdated a consumer's start

- **Found by:** the project's own known issues.
- **Symptom:** With a clock that was ahead, a first sequence number that was too high skipped a payment. With one that was behind, and lagging gateways,
  a new database acted on an old payment, and a correct number was refused.
- **Cause:** The start was dated by the local clock and the final blocks, which give only a lower bound.
- **Fix:** If the `Date` headers of all gateways that have answered are on one side of the local clock, the nearest one dates the start, in Rust and npm.
  Only a later date decides whether a payment is old, so gateways with slow clocks cannot make one look new.
- **Cost:** A model tester showed that one proxy whose clock is ahead now stops a new consumer, which asks for `--first-sequence`. Its inputs equal those
  of a slow clock behind lagging gateways, and a repeated payout is worse ([narrowed later](proxy-clock-stopped-a-new-consumer.md)).
- **Still open:** A gateway whose clock has the client's error, or no `Date` header, leaves no input that differs from a correct clock.
- **Acceptances** had the same fault, in Rust and npm: a block from before a refund passed for a later one. They now wait for the gateways' time too.
- **Tests:** `clocks_of_the_gateways_reveal_a_high_first_sequence_to_a_clock_that_is_ahead`,
  `clocks_of_lagging_gateways_date_a_start_whose_own_clock_is_behind`, and in `till.test.js` "a gateway's clock reveals a position ...".
