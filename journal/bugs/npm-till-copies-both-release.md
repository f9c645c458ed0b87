# Two running copies of an npm till released one capture

- **Found by:** A model, by trying [the Rust bugs](holes-in-published-positions.md) `running_clones_both_pay` and `superseded_clone_keeps_releasing` on the package.
- **Symptom:** With one gateway near each copy, both released the second capture.
- **Cause:** A round ended at the first reply, and one that had lost to the other copy's position counted as done.
- **Fix:** The first round for payments waits for all gateways, and so does each once another copy has shown itself. A lost round is repeated.
- **Cost:** Up to 1 s for the first sale of a process, if a gateway is silent.
- **Still open:** Two tills with records of their own have different secrets (`known_issue_two_npm_tills...`). The gateways' answers equal those for a till that has
  lost its records, which the package promises to continue. Rust asks the operator for a number; here that would stop every browser till without storage at its
  second start. Two running copies of the C example sign equal positions, and print before they publish.
- **Test:** `till-rollback.test.js`: "only one of two running copies ...", which failed before.
