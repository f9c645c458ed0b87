# An edge denied receipts while their only holder was late or down

**Found by.** Model testers who wrote none of the product: `leads/edge_denies_receipt_of_late_gateway`,
`gateways/gateway_restart_makes_edge_deny_receipts`.

**How it showed.** During a pause of 1.5 s or a restart, the edge answered `unknown`, `not_found` and `pruned`, and a feed skipped a payment for good.
An earlier test had seen this, and retried until it passed.

**Cause.** A gateway whose feed was silent for 300 ms did not count, so the other's denial passed as everyone's. Key look-ups were never completed.

**Fix.** `edge/denials.rs` has one rule: a denial passes if its searched heights cover the request, or if every configured gateway has answered.

**Cost.** While one gateway is down and the other lacks old receipts, unknown IDs and pruned streams get `not_caught_up`.

**Test.** `receipt_is_not_denied_while_its_only_holder_is_down`, `complete_gateway_answers_alone`,
`key_lookup_states_its_heights_and_is_completed_by_the_other_gateway`, and `edge_completes_the_lookup_of_a_gateway_that_is_behind` without its
retries.

**Wrong guesses and rejected options.** The report proposed to remember the absent gateway's ranges. A new edge has none, and a restarted gateway can
have imported more.
