# A new sink's bridge exited without a gateway

- **Found by:** a model tester who wrote none of the product (`open/consumers/new_sink_bridge_exits_without_gateway`).
- **Symptom:** On an old chain, it ended with "no gateway serves a current checkpoint file".
- **Cause:** Only the subscription told an unreachable gateway from a missing checkpoint.
- **Fix:** Both use `find_temporary_checkpoint_error`.
- **Cost:** None.
- **Tests:** `new_consumer_of_an_old_chain_waits_for_a_gateway`.
