# A gateway answered `pruned` for what it was still downloading

**Found by.** Model testers who wrote none of the product: `leads/synced_gateway_answers_pruned_for_pending_terms`,
`gateways/new_gateway_blocks_captures_at_edge`.

**How it showed.** For 10 s after `/ready`, handoffs were `pruned`. A gateway without old headers answered `pruned` for every unknown ID, which failed
captures at its edge.

**Cause.** `pruned` meant only that the item was absent now. Headers, and receipts during their import, had the same mistake.

**Fix.** Missing headers, terms within the retention, and receipts before two fruitless import rounds get `not_caught_up`. An edge prefers a complete
denial to another gateway's failure.

**Cost.** A gateway with a gap that nobody can fill answers `pruned` about 10 s later after a start.

**Test.** `receipts_that_are_being_imported_are_not_reported_as_pruned`, `missing_term_is_pruned_only_below_the_retention`, and the changed code in
`forks.rs`.
