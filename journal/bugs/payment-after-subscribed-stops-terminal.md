# A payment after `subscribed` stopped a new terminal

- **Found by:** a model tester who wrote none of the product (`open/leads/payment_after_subscribed_stops_new_terminal`).
- **Symptom:** The terminal asked for `--first-sequence`.
- **Cause:** A backup proposes a block after its timestamp, so the payment looked older than the database.
- **Fix:** A first start prints `subscribed` only once a final block follows it.
- **Cost:** That line is about two seconds later, once.
- **Tests:** `new_terminal_reports_subscribed_only_with_its_proven_position`.
