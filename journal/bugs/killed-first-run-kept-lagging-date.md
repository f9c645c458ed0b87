# A first run that was killed before a slow gateway's answer kept the lagging date

- **Found by:** the project's own records, and a model tester's reading.
- **Symptom:** A new bridge had a clock and a first gateway that were both 30 s behind. It was killed after 3.5 s, just before its current gateway
  answered. Restarted with a correct clock, it paid out what its predecessor had paid.
- **Cause:** An audit did not confirm the position while a [head request](corrected-clock-misdates-first-start.md) was pending, but it stored the
  date. The next process was then not the first, and believed that date.
- **Fix:** No date is stored while a request is pending, so the next process is the first again. The last answer triggers an audit at once, which keeps
  that window at two round trips if all gateways are healthy.
- **Cost:** A new or copied database that is killed in that window, which is 5 s with a failed gateway, asks for `--first-sequence` if a payment
  precedes its restart. It had not reported `current`.
- **Test:** `first_process_that_ends_before_a_head_request_stores_no_date`.
