# A forger could erase the evidence of its checkpoint

- **Found by:** a model tester of the light client, by reading.
- **Symptom:** A client was frozen by a forged checkpoint. Two gateways of the forger then served conflicting certificates of the set that this
  checkpoint had invented. They replaced the stored conflict, so `--slash-checkpoint-signers` had nothing to submit.
- **Cause:** The first guard required only that one set had signed both certificates, and the invented set is such a set.
- **Fix:** If the conflict holds a checkpoint, each new block must be proven to be on one of its two sides, and must name the set that signed it.
  The true chain's block then authenticates that set.
- **Cost:** Up to two more requests per gateway and height, only in that case.
- **Test:** `only_a_set_of_both_chains_displaces_the_evidence_of_a_false_checkpoint`.
