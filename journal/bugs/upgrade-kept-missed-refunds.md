# An upgraded till accepted a payment whose refund 0.2.0 had passed over

- **Found by:** a model tester of the fixes.
- **Symptom:** `--accept` released goods although a gateway retained the refund.
- **Cause:** The migration kept the cursor of outgoing receipts, to spare upgrades a search.
- **Fix:** A till with an unresolved parked payment searches from the first receipt again.
- **Cost:** If those receipts are pruned, accepting such a payment needs `--skip-refund-gaps`.
- **Test:** `format_2_keeps_its_records_its_marker_and_its_webhook_position`.
