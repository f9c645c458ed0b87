# Statements chained by their proofs had a gap

**Found by.** A model tester of the payer.

**How it showed.** A payment between the first statement's `--until` and its run was in neither statement.

**Cause.** Gateways prove only the current account, so `--proof` was later than the period's end, and the next statement started
at the proof.

**Fix.** The file also has the period's end and each stream's counter at it. The next statement starts there, and reconciles
against the proof with only the receipts that follow the proof. The end is in the same file, because losing a second file would
bring the gap back silently.

**Cost.** Version 0.2.0 cannot read a proof that was saved with `--until`.

**Test.** `statements_cover_exactly_their_periods_and_continue_where_the_last_ended`.

**Wrong guesses and rejected fixes.** The time alone does not suffice: in a quiet lane, nothing proves that pruned receipts
precede it.
