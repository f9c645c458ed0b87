# A balance and an acceptance missed a receipt with a commit certificate

- **Found by:** a model tester of the clients.
- **Symptom:** Right after `transfer --finality commit` had reported `paid`, `balance` omitted that payment. After such a refund,
  `invoice --accept` on a stopped terminal accepted the refunded payment in 6 of 6 runs.
- **Cause:** `fetch_settled_account` waited for one more directly finalized block. That is the committed block itself, whose header
  holds the state before it.
- **Fix:** `SettlementBound` waits for two blocks, and for a third if the second was proposed before the call, because a commit
  certificate can then exist for it too. Balances, statements, the payer's check of funds, supplies and acceptances share it.
- **Cost:** One more slot for each of those.
- **Test:** `settled_account_includes_a_receipt_that_has_only_a_commit_certificate`.
