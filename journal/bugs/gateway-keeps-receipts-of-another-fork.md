# A gateway keeps the receipts of an abandoned fork (open)

- **Found by:** the project's own records.
- **Symptom:** A gateway restarts on one side of a fork with `receipts/` of the other. `/v1/transactions/{id}` reports a
  transaction of the abandoned side as final.
- **Cause:** The store's [identity](gateway-served-another-chains-receipts.md) is the chain ID, which both sides share, and it
  ignores blocks at heights that it has.
- **Fix:** None yet. The store would have to compare its receipts with the node's headers. The runbook's empty data directory
  avoids it.
- **Test:** `known_issue_gateway_keeps_the_receipts_of_another_fork`.
