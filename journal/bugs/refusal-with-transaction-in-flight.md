# A command exits with 1 although its transaction can pay

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/locked_journal_exits_1_after_paying and
submit_exits_1_with_transaction_in_flight, and later testers' exchange_rerun_exits_1_with_transaction_in_flight and
redeem_exits_1_with_burn_in_flight.

**How it shows.** A locked journal, or an outage during the rerun, gave the exit code of a refusal.

**Cause.** A run knew its own transaction only from the journal; three commands failed before opening it; holds and quotes stored nothing.

**Fix.** The run remembers its submission, those commands consult the journal, and `sent_actions` records holds and quotes.

**Cost.** Up to three journal commits per hold or quote.

**Test.** `failure_of_the_journal_after_a_submission_is_no_refusal`,
`rerun_without_a_gateway_exits_with_4_while_a_transaction_is_in_flight`,
`rerun_during_an_outage_is_no_refusal_until_the_first_transaction_has_expired`.
