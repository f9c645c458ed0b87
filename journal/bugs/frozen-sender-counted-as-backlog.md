# Freezing a busy sender made its gateway refuse everyone

**Found by:** a model tester of the core.

**How it showed:** 45 s after the freeze, on an idle chain, 100 of 100 submissions got `overloaded`.

**Cause:** The gateway gave the transactions up, but their batches stayed in its pool, where only a validator's fee check removes
them.

**Fix:** It drops a batch from its pool when it repeats only a part of it, and puts no more of that sender's queue into batches.

**Cost:** One account look-up per transaction of a rate-limited sender.

**Test:** `backlog_of_a_frozen_sender_enters_no_further_batch_and_is_released`.
