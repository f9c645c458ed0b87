# The service answers 410 for a paid order

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** A payout or an exchange that was repeated after its deadline got `deadline_passed` or `quote_expired` if the gateways had pruned its receipt.

**Cause.** The service ignored which blocks the gateways' denials covered.

**Fix.** If they do not cover the 15 days before the deadline, it reads the account's receipts of the other blocks, as it does for refunds. It returns the
receipt, or 409 `history_gap` if those are pruned.

**Cost.** An unpaid order whose deadline is older than the retention minus 15 days can get `history_gap` instead of 410.

**Test.** `passed_deadline_hides_no_payout_that_the_key_search_misses`.

**A model tester of the fix found** that an expired quote got `history_gap` before its order's deadline, when the ledger still refuses a second execution. That
search now needs a passed deadline. Test: only the tester's script, expired_quote_gets_history_gap.
The tester also found the same mistake in the retry of an authorization whose hold has expired, which got 422 `invalid_expiry`:
`expiry_of_a_hold_hides_no_placement_that_the_key_search_misses`.
