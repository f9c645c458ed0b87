# A hold's secret is guessable, or belongs to no hold

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/hold_accepts_four_digit_secret and
hold_retry_writes_invalid_secret.

**How it shows.** A PIN was found from its public hash. A retry left a well-formed secret that captures nothing.

**Cause.** Any secret was accepted, and a new one was written before the look-up.

**Fix.** Both steps now directly precede sending, so the retry of an existing hold with a short secret still works. Deleting the file after
a conflict was rejected: a concurrent run can have used it.

**Cost.** Secrets need 20 digits or 14 letters. Their randomness cannot be checked.

**Test.** `hold_refuses_a_short_secret_and_its_retry_writes_none`.
