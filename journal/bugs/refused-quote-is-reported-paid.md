# A quote that the ledger refused is reported as paid

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/refused_sponsored_quote_is_reported_paid.

**How it shows.** Two sponsored quotes of one order raced. Both were `paid`, on every retry, and one recipient had nothing.

**Cause.** The witness was the `sponsored` receipt, which refused legs get too, and the key's receipts were never compared with the quote.

**Fix.** `decide_order` compares every leg and the deadline. Without a payout those legs are the whole quote, so it needs no witness; the
report's proposal, a search for the refusal receipt, would have rested on a denial. A payout must be in the same block.

**Cost.** None. A sponsored quote needs one request less.

**Test.** `order_that_loses_a_race_to_other_content_is_a_conflict`.
