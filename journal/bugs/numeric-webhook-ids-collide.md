# Payments of 0.2.0 and 0.3.0 keep numeric webhook IDs (open)

- **Found by:** the project's own known issues. [The design note](../webhook-ids.md) has the history.
- **Symptom:** A receiver that serves two lanes, and acts once per `webhook-id`, drops a payment that an earlier release stored.
- **Why no ID is right:** Take a stored payment at or after the webhook's position. If the earlier release delivered it, a receipt ID makes the
  receiver act twice. If it did not, a numeric ID can collide. Both histories leave the same files, and a request has one ID.
- **Narrowing, rejected:** A crash hides at most 256 deliveries, so later payments could get receipt IDs. But deleting the position file was the
  documented way to deliver everything again, and leaves the same files with any number of them delivered. That would trade a collision, which those
  releases had anyway, for a new repetition. Only the receiver knows, and the body's `id` already lets it decide.
- **Test:** `known_issue_payment_of_format_3_keeps_a_numeric_webhook_id`.
