# Pruning deleted undelivered records

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** While the endpoint failed, `--prune-before` deleted two payments that were then never sent.
- **Cause:** Pruning ignored the position, whose file existed only after a delivery.
- **Fix:** The webhook creates the file at its start, and pruning stops there.
- **Cost:** Whoever stops using a webhook deletes that file.
- **Test:** `pruning_waits_for_the_webhook_which_sends_each_first_outcome`.
