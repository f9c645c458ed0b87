# A statement omitted its period's last receipts

**Found by.** A model tester of the payer.

**How it showed.** Started 100 ms after `--until`, it lacked up to four receipts, and said `reconciled` with exit code 0.

**Cause.** The period's end was silently clamped to the block of the account proof.

**Fix.** `fetch_statement` fails for a period that has ended after the proof. The command first waits for a later proof, if the end is
at most 10 s ahead. For a later `--until` it warns, and the statement names its real end.

**Test.** `statements_cover_exactly_their_periods_and_continue_where_the_last_ended`,
`period_that_has_ended_needs_a_later_proof_and_a_future_one_ends_at_the_proof`.

**Wrong guesses and rejected fixes.** The first fix refused every future `--until`. That broke month-to-date statements, which 0.2.0
wrote truthfully.
