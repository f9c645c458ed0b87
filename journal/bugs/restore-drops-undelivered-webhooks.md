# A restore drops undelivered webhooks (open)

- **Found by:** a model tester's lead, which a test then confirmed. Release 0.4.0 has the same rule.
- **Symptom:** A till processes a payment while its endpoint is down, and loses its database. The restored one skips that payment, with a warning at the
  next delivery, and the endpoint never gets it. Undelivered payments that the backup holds are sent.
- **Cause:** The database is the queue, and the only record of the outcome and of the delivery.
- **Why it is open:** No option was built, because each of them fails by this reasoning:

| option | failure |
|---|---|
| Process the skipped payments again, for the webhook only | The outcome depends on invoices, cancellations and acceptances that the backup lacks. A guessed `paid` releases goods for a cancelled sale. |
| Send them as parked, with their usual IDs | The original has usually delivered them. A server that has forgotten a day's IDs would refund paid orders. |
| Keep the webhook's position in the markers | It narrows the range, and still gives no outcome. A lost disk takes the markers with it. |
| A new event that says "outcome unknown" | It is the right answer, but every receiver must learn it, and this round adds no webhook events. |

- **Elsewhere:** npm and C have no webhook. A sink commits the lost payments again.
- **Test:** `known_issue_restore_drops_undelivered_webhooks`.
