# `invoice` failed for a user who could not read the marker

- **Found by:** a model tester of the fixes.
- **Symptom:** With a shared database and a terminal whose umask is 077, no invoice could be opened.
- **Cause:** Every writer now checks the marker, which had the mode of that umask.
- **Fix:** Markers are readable by everyone. A writer without write permission replaces the file.
- **Cost:** Users with access to the directory see the counters, which the chain shows too.
- **Test:** `format_2_keeps_its_records_its_marker_and_its_webhook_position`.
