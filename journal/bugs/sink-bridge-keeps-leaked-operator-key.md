# A sink's bridge could not replace its operator key

- **Found by:** a model tester who wrote none of the product (`open/consumers/sink_bridge_cannot_replace_operator_key`).
- **Symptom:** `--operator NEW` was refused, and so was the command that the error named.
- **Cause:** Its state file had a check of its own.
- **Fix:** It calls the function that pins the key of every other state file.
- **Wrong turns:** That function lists the file's directory, which failed for a relative path. The case has an absolute one, and only the test showed
  it.
- **Cost:** None.
- **Tests:** `postgres_bridge_replaces_its_operator_key_for_good`.
