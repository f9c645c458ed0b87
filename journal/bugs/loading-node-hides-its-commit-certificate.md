# `signer recover --final-block` overrode a loading node's commit certificate

- **Found by:** a model tester of the fixes to recovery, as a lead from reading the code.
- **Symptom:** A gateway has served the commit certificate of block H + 1, restarts, and loads its ledger. Its `/status` shows H, so
  the operator passes H. The recovering node heard nothing of H + 1. In the test it was refused only because it also lacked the
  certificate of its round, which a lagging node can supply. No fork was produced on real processes.
- **Cause:** A loading node claimed its final height and served final blocks, but read its state record only after the load.
- **Fix:** It reads the record first, and repeats its decisions and commit certificates to all peers until consensus runs, also while
  it waits for a snapshot. They are verified evidence, which `--final-block` does not override.
- **Cost:** Two small messages per peer and status interval during the load.
- **Test:** `final_block_does_not_override_the_later_certificate_of_a_loading_node`.
