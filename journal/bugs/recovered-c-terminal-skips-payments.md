# After a fork, the C example skipped payments of the continuing chain

- **Found by:** the project's own known issues.
- **Symptom:** `import` unfroze it and kept its position, so it never printed the payments whose numbers the abandoned fork had used.
- **Fix:** A state that has seen a fork is refused by `run` and `import`. `recover` takes the first sequence number, keeps the earlier gaps, and creates a
  new client and a new secret. The client is new because a fork below its finalized block does not freeze it, and it then refuses every checkpoint.
- **Rejected:** An automatic rewind, as in Rust and npm. It needs a record of each payment, which belongs to the firmware's database of sales.
- **Cost:** The operator supplies the number, as for [the contract](../contract-recovery.md), and payments that both chains have after it are printed again.
- **Test:** `crates/tilbury-c/tests/check-forks.js`, which failed before.
