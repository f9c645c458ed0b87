# A proxy's clock stopped a new consumer

- **Found by:** a model tester of [an earlier fix](wrong-clock-misdated-a-start.md). It was in no release.
- **Symptom:** Behind a proxy whose clock was ahead, a new consumer took its first payment for an old one, and asked for `--first-sequence`.
- **Cause:** The gateway's time came from the `Date` header, which a proxy replaces.
- **Fix:** Gateways and edges send their time in `tilbury-time`, unless a cache can store the answer. Once a URL has sent it, its `Date` is ignored.
- **Judgement:** Gateways of 0.4.0 send only `Date`, which still counts (`known_issue_proxy_with_a_fast_clock_stops_a_new_consumer`). Ignoring it would
  let a slow clock behind lagging gateways repeat a payout. That is worse than a first start that asks its operator, and an upgrade ends it.
- **Cost:** 26 bytes per response.
- **Elsewhere:** The npm package read `Date` too. It and the C example now prefer `tilbury-time`.
- **Tests:** `date_of_a_proxy_does_not_replace_the_time_of_its_gateway`, and the gateway's test of its caching headers.
