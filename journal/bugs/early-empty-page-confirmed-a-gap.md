# An empty page from before a receipt existed confirmed that it was pruned

- **Found by:** a model tester who wrote none of the product; repro/open/consumers, `false_pruned_answer_suppresses_hold_webhook`.
- **Symptom:** A gateway claimed `pruned` for the next hold notice, and delayed its answers until the hold was final. `hold_placed` was
  never delivered.
- **Cause:** The account proof came last, and counted a receipt that the honest gateway had rightly not had.
- **Fix:** An empty page is no claim of pruning, so that gateway is asked again.
- **Cost:** As in one-failed-request-made-a-gap.md.
- **Test:** `empty_page_does_not_confirm_that_a_receipt_is_pruned`, which got `Pruned` before.
