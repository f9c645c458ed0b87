# An exported machine kept its successor off the network

- **Found by:** A model tester, on real processes.
- **Symptom:** Two of four validators moved. Their old machines started again, and the new ones restarted. The chain halted until the old ones stopped.
- **Cause:** A move copies the network key, and a peer keeps one session per key. The precedence among processes with one vote key helps only if both have sessions.
- **Fix:** A node whose signer file has the fence of an export uses a random network key, except in `signer recover`.
- **Cost:** Peers cannot dial it. Without `vote_key_file`, an old machine still needs the runbook's temporary key.
- **Test:** `exported_node_that_runs_again_leaves_its_network_key_to_its_successor`.
- **A second find:** A repeated `signer export` has a fence, and said nothing. That fence stays, because the first export can be in use, and the export has overwritten any earlier
  fence. A refusal would leave no export after a crash between the fence and the file. The command now names the fence and the earlier file.
- **Elsewhere:** npm, C and the relayer have no such code.
