# A missing receipt was reported as not final yet

**Found by.** A model tester of the gateway.

**How it showed.** Just after a pause or a restart, a gateway that lacked an old receipt answered `/v1/proofs/receipts` with an
empty page instead of `pruned`, in 12 of about 44,000 answers. Version 0.2.0 does the same.

**Cause.** The account's counter tells a missing receipt from a future one. It was ignored while the node's state was ahead of the
gateway's tip, and counted as 0 while the node had no state.

**Fix.** If the page is empty although the counter includes the receipt, the gateway waits for the counted height and reads again.
Without a state, a gateway that lacks receipts answers `not_caught_up`. Subscriptions are unchanged, because their audits find
such a gap.

**Cost.** Such a request waits up to 2 s for a slow disk, and then gets `not_final`.

**Test.** `missing_receipt_gets_no_empty_page_while_the_node_is_ahead_of_the_gateway`.
