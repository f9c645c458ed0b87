# The procedure for a corrupt file deleted intact receipts

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After two damaged bytes in `terms/roots.index`, a gateway that followed the runbook kept 36 of 73 receipts.
- **Cause:** The procedure was written for validators, and kept only `signer/`. Peers restore only the blocks that they retain.
- **Fix:** It keeps `receipts/` and `checkpoints/`, and deletes only the damaged file within `receipts/`. The code is unchanged.
- **Test:** None in the project. The tester's script passes with the new procedure.
