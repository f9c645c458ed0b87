# After a fork, a recovered till kept the abandoned side's outgoing receipts (partly open)

- **Found by:** a model tester of the terminal.
- **Symptom:** The merchant had sent one transaction on the abandoned fork. After the runbook's recovery, the till missed the next refund, and `--accept`
  released goods for that payment. Conversely, a payment that only the abandoned fork had refunded stayed refunded, and was pruned.
- **Cause:** The import kept the counter of examined outgoing receipts, whose numbers the continuing chain uses again, and every stored refund.
- **Fix:** The search starts again at the first receipt (`consumer/recovery.rs`). The refunds of the last trusting period's payments are forgotten, and
  found again if they are real: gateways retain one and a half such periods by default.
- **Cost:** One download of the account's retained outgoing receipts. Until it ends, those payments are listed without their refunds, and they stay so if
  no gateway retains them. If all its outgoing receipts are pruned, accepting a payment from before the restart needs `--skip-refund-gaps`.
- **Open:** An older payment keeps a refund of the abandoned fork. A record has neither the height nor the number of its refund, so that one cannot be told
  from a real one that is pruned. Forgetting all would list every old refund as unpaid.
  `known_issue_recovered_till_forgets_an_abandoned_refund_of_an_old_payment` shows it.
- **Test:** `recovered_till_has_the_refunds_of_the_continuing_chain_and_expires_no_earlier_invoice`.
