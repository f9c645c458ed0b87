# `genesis assemble` overwrote another chain's files

- **Found by:** the project's own records.
- **Symptom:** A second ceremony in one directory destroyed the first chain's `genesis.json` and `allocations.bin`, which its nodes
  and its stored proofs need.
- **Cause:** The command takes a directory, so the check of output files did not cover it.
- **Fix:** It first copies a file with other content to `NAME.replaced-N`, and says so.
- **Cost:** None.
- **Test:** `operators_start_a_new_chain_from_the_exported_state`.
- **Wrong guess:** The first version refused, as the other commands do. But the documented steps for a new chain from an exported
  state assemble in the same directory.
