# `signer recover` forked the chain although a seat held the proof of later blocks

- **Found by:** a model tester of the core.
- **Symptom:** Every current block log was lost, one validator kept `signer/`, and a gateway had been down for 10 s. All nodes
  answered, the command recovered at the gateway's block 7, and the chain finalized another block 20, in 3 of 3 runs.
- **Cause:** Restored quorums that wait for their blocks were in no status and no response, and the recovery ignored the round
  watermark in a peer's status.
- **Fix:** A node also sends its waiting decisions and commit certificates, which no operator can override. A higher round watermark
  is an unproven claim, which covers quorums of a term whose set the recovering node does not know.
- **Cost:** If a certificate is lost and a watermark rests on it, the recovery of other seats needs `--final-block`.
- **Test:** `node_shows_a_restored_decision_whose_block_it_has_lost` and `unproven_claim_prevents_a_recovery_also_after_it_has_ended`.
