# Two running copies of an npm till released one capture

- **Found by:** A model, by trying [the Rust bugs](holes-in-published-positions.md) `running_clones_both_pay` and `superseded_clone_keeps_releasing` on the package.
- **Symptom:** With one gateway near each copy, both released the second capture.
- **Cause:** A round ended at the first reply, and one that had lost to the other copy's position counted as done.
- **Fix:** The first round for payments waits for all gateways, and so does each once another copy has shown itself. A lost round is repeated.
- **Cost:** Up to 1 s for the first sale of a process, if a gateway is silent.
- **Later:** [frequent payments](npm-till-skipped-a-counter.md), [tills with their own records](second-npm-till-releases-same-payment.md) and
  [the C example](c-terminal-copies-both-print.md).
- **Test:** `till-rollback.test.js`: "only one of two running copies ...", which failed before.
