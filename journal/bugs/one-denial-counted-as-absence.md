# The denial of one lagging gateway or backend counted as absence

- **Found by:** a model tester who wrote none of the product; repro/open/leads, `executed_quote_is_reported_as_conflict`; payers,
  `balancer_turns_paid_quote_into_conflict` and `balancer_turns_capture_into_failure`; record, `balancer_hides_receipts_of_keys_and_holds`.
- **Symptom:** Behind a healthy load balancer, 14 of 60 paid exchanges got `conflict`, and 27 of 80 captured holds got `failed`.
- **Cause:** `None` meant absent, not searched and not answered. One `not_found` sufficed, whatever that backend had finalized or pruned.
- **Fix:** A denial names its heights, and a search returns `Found`, `Absent` for an interval, or `Unknown` (journal/negative-answers.md).
  The state of a hold is read at a block after the question.
- **Cost:** A conclusion from absence needs every listed gateway. Gateways of 0.4.0 name no heights, so their denials count for nothing:
  upgrade them before their clients.
- **Test:** `no_search_denies_a_receipt_that_a_gateway_may_have`, a seeded model.
