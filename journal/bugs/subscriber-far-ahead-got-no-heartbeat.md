# A subscriber that was far ahead got no heartbeat

- **Found by:** the project's own records.
- **Symptom:** A client over 16 blocks above its gateway heard nothing for 2 s, whatever its `heartbeat_ms`, and then `not_final`.
- **Cause:** Only the wait for a slightly higher client sent heartbeats.
- **Fix:** Both waits, and the one for the block of an audit, go through `send_heartbeats_during`.
- **Cost:** None.
- **Test:** `subscriber_that_is_far_ahead_gets_heartbeats_until_its_refusal`.
