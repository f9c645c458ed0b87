# One start with a wrong genesis file bound the receipts to that chain

- **Found by:** a model tester of the operator's tools, by reading.
- **Symptom:** After such a start of a gateway of 0.2.0, the right file was refused with "holds the receipts of another chain".
- **Cause:** The gateway wrote [`chain-id`](gateway-served-another-chains-receipts.md) before the node had checked the genesis file.
- **Fix:** It writes the file when it starts to serve.
- **Cost:** None.
- **Test:** `receipts_of_another_chain_are_refused`.
