# A gateway kept the receipts of an abandoned fork

- **Found by:** the project's own records.
- **Symptom:** A gateway restarted on one side of a fork with `receipts/` of the other. `/v1/transactions/{id}` reported a
  transaction of the abandoned side as final.
- **Cause:** The store's [identity](gateway-served-another-chains-receipts.md) was the chain ID, which both sides share, and it
  ignores blocks at heights that it has.
- **Fix:** The writer records a block ID every 64 blocks, after each gap and at shutdown. A start compares that ID, and the
  receipts roots of the blocks above it, with the node's headers. A difference stops the gateway, which deletes nothing. The header
  can be absent at the start, because the node replays from genesis or has loaded a snapshot. So every read repeats an open
  comparison, and an unconfirmed value stays in the file across restarts.
- **Options that lost:** Comparing only the last blocks' receipts misses a fork whose last blocks are empty. Comparing all of them
  reads a terabyte at each start. Checking each answer against its header still denies the continuing side's transactions.
- **Cost:** One small synced file per 64 blocks, and a read of the last segment after a crash. A gateway below its own receipts
  answers `not_caught_up`. A store of an earlier release has no ID, so only its last 4,096 roots are compared.
- **Tests:** `gateway_refuses_the_receipts_of_another_fork`,
  `receipts_above_the_nodes_height_are_served_only_after_its_headers_confirm_them` and
  `receipt_below_a_snapshot_is_not_reported_as_final_without_a_header`.
- **Wrong guess:** An empty store seemed to need no comparison. A model tester noticed that its imported stores do:
  `imported_receipts_of_another_fork_are_refused_without_executed_ones`.
