# A recovered bridge skipped payments of the continuing chain

- **Found by:** a model tester who wrote none of the product (`open/limits/recovered_bridge_skips_payments`).
- **Symptom:** It reported `current`, and lacked two payments.
- **Cause:** The import of a checkpoint kept the counter, and both forks use the same sequence numbers.
- **Fix:** The next start compares the last records with the chain, and rewinds to the first that differs. A transaction that both chains have
  executed keeps its outcome, by its ID and content, because a keyed ID omits the content. A sink had the same bug once the chain's counter had passed
  its cursor. Its bridge now compares the last stored block, and stops.
- **Wrong turns:** The first version paid what an operator with the previous runbook had settled by hand, which
  `incidents/frozen_bridge_procedure_pays_twice` showed. Payments that a listing on the same machine has covered are now parked.
- **Cost:** That start waits for a gateway that proves those blocks. Abandoned payouts are listed, and not reversed.
- **Tests:** the module `abandoned_forks`, `postgres_bridge_stops_if_the_last_payout_is_from_another_fork`, the guard `Rewind` of the model.
