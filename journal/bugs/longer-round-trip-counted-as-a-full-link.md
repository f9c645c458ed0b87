# A longer round trip counted as a full link (partly open)

- **Found by:** A model tester: `overload/latency_step_causes_overloaded`.
- **Symptom:** The one-way delay rose from 0 to 250 ms at 3,000 transfers/s. Gateways refused 3,920 of 36,525 transfers.
- **Cause:** Pings show a new round trip only after 5 to 10 s. Until then every echo is overdue, and overdue echoes gave no sample of the base delay. The delivery limit
  fell to its minimum, and the queue was limited to what that minimum delivers in a slot.
- **Fix:** An overdue echo is a sample of the base delay too. While that delay exceeds the target, the limit says nothing about the links, so the queue may hold 4,096.
  The case then refused nothing in two of two runs, with a p99 of 3.6 and 3.8 s.
- **What remains:** A load that queues more than that before the limit has grown back is still refused:
  `known_issue_longer_round_trip_counts_as_a_full_link_under_a_high_load`.
- **Rejected on paper:** More frequent pings. On full links they would count the queue as distance sooner, and so raise the limit.
- **Cost:** On links that other gateways fill, a transfer can wait behind up to 4,096 others instead of being refused.
- **Test:** `longer_round_trip_causes_no_refusal`.
- **Elsewhere:** npm, C and the relayer have no such code.
