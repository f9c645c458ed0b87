# `--allow-repeat` confirms rows that the error did not name

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/allow_repeat_confirms_unreported_rows.

**How it shows.** The error named a harmless row, and the flag paid an invoice twice.

**Cause.** Each comparison returned at its first match.

**Fix.** All comparisons add to one list, and the error names every line.

**Cost.** None.

**Test.** `possible_repeat_names_every_row_that_a_confirmation_would_pay`.
