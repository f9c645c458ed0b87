# A redirection with status 301 dropped every submission

- **Found by:** a model tester of clients.
- **Symptom:** `balance` worked, and each transfer ended as `never_executed`.
- **Cause:** The HTTP client follows 301 and 302 with a `GET` request without a body.
- **Fix:** The gateway's client repeats the same request at the new URL, without credentials if the origin differs.
- **Cost:** None.
- **Test:** `submission_survives_a_permanent_redirection`.
