# A gateway answered `pruned` for what it was still downloading

**Found by.** Model testers who wrote none of the product: `leads/synced_gateway_answers_pruned_for_pending_terms`,
`gateways/new_gateway_blocks_captures_at_edge`.

**How it showed.** For 10 s after `/ready`, handoffs were `pruned`. A gateway without old headers answered `pruned` for every unknown ID, which failed
captures at its edge.

**Cause.** `pruned` meant only that the item was absent now. Headers, and receipts during their import, had the same mistake.

**Fix.** Missing headers, terms within the retention, and receipts until an import round has found no source get `not_caught_up`. An edge prefers a complete
denial to another gateway's failure.

**Cost.** During an import, a command that needs a missing receipt fails at that gateway instead of reporting a gap. If the only source is down, the answer is
still `pruned`.

**Wrong guess.** The first version waited for two fruitless rounds, 10 s apart. A gateway without any source then refused payments after its start, which
`terminal/fast_clock_blocks_lane_at_gap` showed.

**Test.** `receipts_that_are_being_imported_are_not_reported_as_pruned`, `missing_term_is_pruned_only_below_the_retention`, and the changed code in
`forks.rs`.
