# A stored npm payment could not be settled on an old chain

**Found by.** A model tester of the connectors.

**How it showed.** On a chain older than the trusting period, a rerun of `examples/pay.js` threw "trusted state expired".

**Cause.** Only `signPayment` started a new client from the operator's checkpoint.

**Fix.** The watcher, `signPayment` and `settlePayment` share `startFromCheckpoint`. It also discards a checkpoint that is
about to expire unless the gateway proves a recent block, because only a new client imports one by itself.

**Cost.** None.

**Test.** `verifier.test.js`: "a new client of an old chain settles a stored payment".
