# A node's fee cap stalled the relayer

- **Found by:** a model tester who wrote none of the product: `libraries/fee_cap_of_evm_node_stalls_relayer`.
- **Symptom:** At 100 gwei and geth's default cap, payouts stopped at 192 of 600.
- **Cause:** Only a failed simulation or a slow gateway halved the batch, not a refused transaction.
- **Fix:** Every error of the EVM node during a payout halves it. That also covers a balance that suffices only for a smaller batch, and needs no list of each
  node's wording.
- **Cost:** After an unrelated error of the node, the batch needs a payout to double again.
- **Tests:** `evm_relayer_shrinks_a_batch_that_its_node_refuses`.
