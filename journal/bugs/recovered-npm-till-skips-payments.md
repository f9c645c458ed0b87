# A recovered npm till skipped payments of the continuing chain

- **Found by:** A model, by trying [the Rust bug](recovered-consumer-skips-payments.md) on the package.
- **Symptom:** After a freeze and a checkpoint, it never listed the payments whose numbers the abandoned fork had used, and still counted that fork's. If the lane
  had fewer payments than the till, `followLane` threw for good.
- **Cause:** A freeze kept the position.
- **Fix:** A freeze moves it back by a trusting period. A transfer that the till has stored keeps its outcome under any number, and the others go to
  `listAbandonedPayments`. Comparing backwards, as Rust does, would need requests of its own; this uses the watcher's, with its gaps and comparisons.
- **Pruned payments:** The first version stopped at them, because it would have released their captures again. Pruning now keeps the ID and the amount for a
  trusting period.
- **Cost:** The till downloads those payments again before any new one, and stores a small row for each recently pruned one.
- **Limit:** It does not go back into what 0.4.0 has pruned.
  A caller of `watchPayments` and [the C example](recovered-c-terminal-skips-payments.md) store only a position, which their operator must set.
- **Tests:** `till-fork.test.js`, which failed before.
