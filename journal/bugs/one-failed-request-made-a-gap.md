# One failed request made a permanent gap

- **Found by:** a model tester who wrote none of the product; repro/open/leads, `gateway_restart_makes_feed_skip_receipts`,
  `gateway_restart_loses_hold_webhooks` and `skip_gap_passes_during_gateway_restart`.
- **Symptom:** One gateway had pruned receipts, and the one that retained them was down for 2 s. The feed and the hold webhooks skipped
  them, and `--skip-gap` passed its check.
- **Cause:** `fetch_receipts` answered `Pruned` after one round with at least one claim. Among the backends of one URL, a failed sample
  counted as a claim too, and was cached.
- **Fix:** `Pruned` needs the claim of every gateway and of every sample. Otherwise the call fails retryably, and names the awaited gateway.
  Only the SQLite consumer, which asks for each gap again, and the service's follower, whose orders look up their keys, still pass a range
  on the reachable gateways' claim.
- **Cost:** While a listed gateway is down, a feed's stream, hold webhooks, a sink and a statement wait at pruned receipts. The operator
  removes a gateway that is gone for good.
- **Test:** `receipts_are_not_pruned_while_a_gateway_has_not_answered`, `subscription_skips_no_receipt_while_its_only_gateway_restarts` and
  `multiplexed_subscription_names_the_gateway_that_a_gap_waits_for`.
