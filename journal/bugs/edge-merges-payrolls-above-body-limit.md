# An edge merged valid payrolls into a request that was too large

**Found by.** Model testers who wrote none of the product: `transactions/edge_merges_payrolls_above_body_limit`.

**How it showed.** Up to 19 of 40 got `request_too_large`.

**Cause.** A batch was limited only in its number of transactions.

**Fix.** It is limited in bytes too.

**Cost.** None.

**Test.** `edge_merges_no_submissions_beyond_the_limit_of_a_body`.
