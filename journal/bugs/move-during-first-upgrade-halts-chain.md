# Validators that moved at the upgrade from 0.1.0 left the chain halted

- **Found by:** a model tester of the operator's tools.
- **Symptom:** All four validators of a stopped 0.1.0 chain moved, or kept only `signer/`. They synced to the last final block H and
  said `ready`, and no block followed.
- **Cause:** Their last votes had the source H + 1, so each could ack only a base at that height or above, for which it needs an
  attestation. An imported one was dropped as obsolete while the empty node was still in term 0. And the finality proof of H, which
  is such an attestation, was not used as one.
- **Fix:** A justification of a later term waits, and a version 1 finality proof justifies its target.
- **Cost:** None. Some node must still hold block H + 1.
- **Test:** `a_validator_without_its_log_acks_the_base_of_its_import_or_of_the_last_finality_proof`.
