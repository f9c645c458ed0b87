# An npm batch waited for a stalled gateway

- **Found by:** CI under load, in "gateways that never answer keep no payment from a later one".
- **Symptom:** If the healthy gateway had no receipt within its turn of 4 s, `settlePayments` awaited the stalled gateway's request before it asked again. The
  test's request never ends, so Node.js exited. A real one ends after 5 to 15 s, and its timer keeps the process alive.
- **Cause:** `settleBatch` awaited every turn, to pass on their errors.
- **Fix:** It collects the errors, and the single settlements start at once.
- **Cost:** They can overlap a slow turn. C and the relayer send no payments.
- **Test:** `verifier.test.js`: "a batch that makes no progress does not wait for a stalled gateway", which failed before.
