# A sink accepted a first sequence number that a local marker contradicted

- **Found by:** a model tester who wrote none of the product (`open/limits/low_first_sequence_repeats_payout_in_sink`).
- **Symptom:** With 2 instead of 3, payment 2 was paid twice.
- **Cause:** A sink wrote a marker, and read none.
- **Fix:** The number must equal the position in the highest marker of a bridge, which must have no gap.
- **Cost:** None.
- **Tests:** `postgres_takeover_needs_the_position_of_the_stopped_bridge_and_stops_it_for_good`.
