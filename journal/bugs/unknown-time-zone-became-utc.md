# An unknown time zone silently became UTC

- **Found by:** a model tester of reports.
- **Symptom:** Without tzdata, totals and statements were for other hours, and pruning deleted newer records.
- **Cause:** `TimeZone::system` falls back to UTC, and the parser dropped a zone in brackets.
- **Fix:** A configured zone that cannot be loaded is an error, and a zone in brackets applies.
- **Cost:** None.
- **Test:** `local_time_needs_a_time_zone_that_can_be_loaded`.
