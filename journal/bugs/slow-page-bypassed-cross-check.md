# A slow page made a bridge count a gateway that it had not asked

- **Found by:** a model tester who wrote none of the product; repro/open/consumers, `slow_page_bypasses_bridge_cross_check`.
- **Symptom:** After a fork, one gateway of two refused the subscription and sent the fork's page after 1.5 s. The bridge paid 5,000 USD,
  and did not freeze.
- **Cause:** After a slow page, the client selects the next gateway. The event named the selected gateway as its source, and the cross-check
  exempts the source.
- **Fix:** Only an event that a subscription's message caused has a source. For a page, every gateway must prove the block. Passing the real
  source along would also have worked, but leaves a safety rule dependent on an index that failover changes.
- **Cost:** One more request for each block of a page.
- **Test:** `slow_page_does_not_count_another_gateway_as_its_source`, which yielded the fork's payment before.
