# A new terminal on an old chain exited if its gateway was down

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** 3 s of HTTP 502 gave "the trusted state is expired or frozen".
- **Cause:** One failed round of requests for the checkpoint was final.
- **Fix:** It retries with backoff until every gateway has answered that it has no usable file.
- **Cost:** None.
- **Test:** `expired_terminal_is_refused_until_the_operator_signs_a_checkpoint`, which had relied on the exit.
