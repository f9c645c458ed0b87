# After a fork, a recovered till kept the abandoned side's outgoing receipts

- **Found by:** a model tester of the terminal.
- **Symptom:** The merchant had sent one transaction on the abandoned fork. After the runbook's recovery, the till missed the next refund, and `--accept`
  released goods for that payment. Conversely, a payment that only the abandoned fork had refunded stayed refunded, and was pruned.
- **Cause:** The import kept the counter of examined outgoing receipts, whose numbers the continuing chain uses again, and every stored refund.
- **Fix:** The search starts again at the first receipt (`consumer/recovery.rs`). Each stored refund is marked `precedes_freeze`, as in the npm till, and counts in
  no total. The mark ends when the search finds it again. The refund is deleted when every receipt that can be it has been examined.
- **Cost:** One download of the account's retained outgoing receipts. If they are all pruned, the marks stay, and accepting a payment from before the restart
  needs `--skip-refund-gaps`.
- **Rejected:** The first fix forgot only the refunds of the last trusting period's payments, so an older payment kept an abandoned refund. Forgetting all
  would list every pruned, real refund as unpaid, and invite a second one.
- **Test:** `recovered_till_has_the_refunds_of_the_continuing_chain_and_expires_no_earlier_invoice`,
  `recovered_till_forgets_an_abandoned_refund_of_an_old_payment`, `refund_that_no_gateway_can_confirm_after_a_freeze_is_kept_and_not_counted`.
