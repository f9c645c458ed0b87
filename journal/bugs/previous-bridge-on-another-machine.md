# A takeover could not stop a bridge on another machine

- **Found by:** a model tester who wrote none of the product (`open/limits/previous_bridge_pays_beside_sink`).
- **Symptom:** The old machine rebooted, and both bridges paid each payment.
- **Cause:** The manual left that step to the operator.
- **Fix:** A takeover is refused unless a marker shows that it runs on the previous bridge's machine, or the operator states that the database is
  lost.
- **Wrong turns:** Considered: a notice at the gateways that stops the old bridge. The sink shares no secret with it, so any stranger could send that
  notice.
- **Cost:** One more step. A false `--previous-bridge-lost`, or a takeover before the first payment, still leaves the old bridge running.
- **Tests:** `postgres_takeover_on_another_machine_is_refused_unless_the_previous_bridge_is_lost`.
