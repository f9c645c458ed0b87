# A capture on an exported chain repeated a webhook ID

- **Found by:** a model tester who wrote none of the product (`open/runbook/exported_hold_repeats_webhook_id`).
- **Symptom:** After an export below a capture, the new chain's capture had the same `webhook-id`, so a receiver dropped it.
- **Cause:** A capture's receipt ID is the hold's ID and a constant, and an export keeps the holds.
- **Fix:** On an exported chain, captures and hold events have the hash of the chain ID and the receipt ID. Released terminals verify the receipt ID,
  so the ledger cannot change it.
- **Wrong turns:** A hash with the block was proposed, on every chain. It would change the IDs of deliveries in flight at an upgrade, and give one
  capture two IDs after a fork.
- **Cost:** There, `webhook-id` differs from the body's `id`. A chain that 0.4.0 has exported is not marked, and keeps the bug.
- **Test:** `capture_has_another_id_on_each_exported_chain`.
