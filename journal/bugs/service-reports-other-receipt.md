# The service answers with one row of a batch, or another order's receipt

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/service_reports_only_first_row_of_batch, and a later tester's
expired_authorization_reports_other_order.

**How it shows.** `GET` said `failed` for a batch that had paid 30 USD. An authorization past its `expires` got a payout's receipt.

**Cause.** Both paths skipped the comparison of content.

**Fix.** They call `decide_order` with every leg, and answer 409.

**Cost.** None.

**Test.** `batch_with_different_results_has_no_single_status`, `repeated_authorization_has_the_present_status_of_its_own_hold`.
