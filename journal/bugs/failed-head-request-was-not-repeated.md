# One failed request left a first start with the date of a lagging gateway

- **Found by:** a model tester's reading.
- **Symptom:** A new bridge had a clock and a first gateway that were both 30 s behind. Its current gateway answered 503 for 3.5 s. The bridge reported
  `current`, and after a restart with a correct clock paid out what its predecessor had paid.
- **Cause:** The manual promises the date of all gateways that answer within 5 s, but each got one request, and its failure counted as its answer.
- **Fix:** The request is repeated, with the usual backoff, until that timeout.
- **Cost:** A gateway that is down now delays the first `current` of a new or copied database by 5 s, as a hung one did. A model tester measured
  4.2 s for a payment in that time, and a restart within it [asks for the flag](killed-first-run-kept-lagging-date.md). The fix stays: a refused connection is what a
  restarting gateway gives, and the old bug paid twice. `--first-sequence` avoids both.
  `first_start_waits_one_response_timeout_for_a_failed_gateway` shows the delay.
- **Limit:** A gateway that is down for longer dates nothing, which leaves [gateways that all lag](restored-consumer-acts-behind-lagging-gateways.md).
- **Test:** `failed_head_request_is_repeated_before_the_position_is_confirmed`.
