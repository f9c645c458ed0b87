# The refund total of an npm till looked exact when it was not

- **Found by:** The project's own records.
- **Symptom:** With pruned outgoing receipts, `refunded` lacked refunds. After a recovery, it counted one that only the abandoned fork may have.
- **Cause:** `computeTotals` ignored the unexamined ranges and the mark `precedesFreeze`.
- **Fix:** It counts only proven refunds, and has `refundError` while a range can have another, as `payments --totals` does. The payment keeps its marked refund.
- **Cost:** None. The C library and the relayer have no totals.
- **Tests:** `till.test.js`: "the totals name the pruned receipts ...", "a recovered till keeps a pruned refund". Both failed before.
