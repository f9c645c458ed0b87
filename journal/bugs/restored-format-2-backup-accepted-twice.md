# A restored backup of 0.2.0 accepted a payment twice

- **Found by:** a model tester of the fixes.
- **Symptom:** After the upgrade, a backup from before an acceptance started unnoticed.
- **Cause:** The migration set the revision of every file to 0.
- **Fix:** The first revision is the number of ended invoices.
- **Cost:** None.
- **Test:** `format_2_keeps_its_records_its_marker_and_its_webhook_position`.
