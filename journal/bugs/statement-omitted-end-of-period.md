# A statement omitted its period's last receipts

**Found by.** A model tester of the payer.

**How it showed.** Started 100 ms after `--until`, it lacked up to four receipts, and said `reconciled` with exit code 0.

**Cause.** The period's end was silently clamped to the block of the account proof.

**Fix.** `fetch_statement` fails for a period that ends after the proof. The command first waits for a later proof, if the end is
at most 10 s ahead.

**Cost.** A `--until` further in the future is an error. Omit it for a statement to date.

**Test.** `statements_cover_exactly_their_periods_and_continue_where_the_last_ended`.
