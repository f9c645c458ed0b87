# The previous bridge restarted beside its sink

- **Found by:** a model tester who wrote none of the product (`open/consumers/previous_bridge_restarts_after_sink_takeover`).
- **Symptom:** A bridge that restarted before the sink's first payment paid every later one too.
- **Cause:** The sink's marker counted only if it was ahead, and only at a start.
- **Fix:** Its existence refuses every start and every commit. The takeover writes it before the cursor, under the lane's lock.
- **Cost:** Leaving a sink needs the deletion of that marker.
- **Tests:** `postgres_takeover_needs_the_position_of_the_stopped_bridge_and_stops_it_for_good`.
- **Wrong turns:** The first fix stopped only the new binary, which a tester showed with that of 0.4.0 (`released_bridge_restarts_after_takeover`).
  The marker now counts one more settled payment (`marker_of_a_new_sink_is_ahead_of_the_previous_bridge`).
