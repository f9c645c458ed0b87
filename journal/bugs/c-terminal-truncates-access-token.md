# The C example truncated long gateway URLs

- **Found by:** a model tester who wrote none of the product: `libraries/c_terminal_truncates_access_token`.
- **Symptom:** With a token for 20 accounts it printed no payment.
- **Cause:** Four buffers of 1,024 bytes, and no check of `snprintf`.
- **Fix:** `fetch_url` formats every URL in the response buffer, and checks the length.
- **Tests:** `scripts/check-c-library`: "uses a long gateway URL".
