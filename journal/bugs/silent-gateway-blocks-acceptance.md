# A silent gateway blocked every acceptance of a busy account

- **Found by:** a model tester who wrote none of the product (`open/consumers/silent_gateway_blocks_acceptance`).
- **Symptom:** `--accept` always failed, and recommended `--skip-refund-gaps`.
- **Cause:** Each audit added a range with its own 5 s cross-check, and the acceptance also waited for ranges that followed its request.
- **Fix:** Adjacent ranges are one request. The acceptance needs only the receipts that its own audit has counted.
- **Cost:** A refusal can take twice as long.
- **Tests:** `acceptance_ignores_the_outgoing_receipts_after_its_audit`.
