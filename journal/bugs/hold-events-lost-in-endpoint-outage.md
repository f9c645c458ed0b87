# Hold events were lost in an outage of the endpoint

- **Found by:** a model tester who wrote none of the product (`open/limits/hold_webhooks_are_lost_in_endpoint_outage`,
  `open/consumers/sigterm_repeats_hold_webhooks`).
- **Symptom:** Events that gateways pruned meanwhile were never delivered. SIGTERM repeated all 8 requests of a block.
- **Cause:** The gateways' stream was the queue, with one position per block.
- **Fix:** The consumer stores each notice, and each delivery deletes its row.
- **Cost:** Two commits per event.
- **Tests:** `hold_event_of_an_endpoint_outage_is_delivered_without_a_gateway`.
