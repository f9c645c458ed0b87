# The service's feed delivered nothing behind a proxy without WebSockets

- **Found by:** a model tester who wrote none of the product; repro/open/record, `feed_delivers_nothing_without_websockets`.
- **Symptom:** Payouts worked, and the feed sent only warnings.
- **Cause:** Only the subscription of one stream could poll.
- **Fix:** A multiplexed subscription then sends its audits as plain requests, and fetches the pages of the streams whose counters have
  risen.
- **Cost:** On such a path, receipts arrive with the audits, a block later than a push.
- **Test:** `multiplexed_subscription_polls_without_websockets`, which was disconnected before.
