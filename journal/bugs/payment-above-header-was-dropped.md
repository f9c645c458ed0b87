# Payments above the header were dropped as titles

**Found by.** A model tester of the clients.

**How it showed.** Of two concatenated exports, only the second was paid, and the run reported every row as paid.

**Cause.** A title counted as a payment only if its address was in the recipient's column.

**Fix.** A title row with an address and an amount in any cells is refused.

**Test.** `payment_above_the_header_is_refused_in_any_column`.
