# The npm payer signed expired payments if its clock was behind

- **Found by:** a model that compared the connectors with the fixes of the Rust clients.
- **Symptom:** With a clock 45 s behind, a payment ended as `expired`.
- **Cause:** The expiry came from the local clock alone, [as in Rust](payer-with-slow-clock-signed-expired-transactions.md).
- **Fix:** The validity starts no earlier than the finalized block. The check of the published fee uses the same time.
- **Cost:** None.
- **Test:** `pay-on-cluster.js`: "pays with a clock that is behind by more than the validity".
