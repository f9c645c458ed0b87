# The npm payer's example could lose its signed payment

**Found by.** The project's own records.

**How it showed.** The README warned that signing again after a crash pays twice, and offered the example as the safe way. A
kill within its write left an empty file, on which every rerun failed. After a kill before its `fsync`, the rerun sent a
payment that a power loss could remove.

**Cause.** The file was written in place, and only the run that created it made it durable.

**Fix.** The example links a complete, synced file, and every run syncs the directory before it sends.

**Cost.** A kill can leave a temporary file. Calling `signPayment` twice still makes two payments: a salt from the reference
would drop intended repeats.

**Test.** `pay-on-cluster.js` kills the example in four steps, and checks the balance. It checks the order of `fsync` and
submission, and cuts no power.
