# A row was paid twice after a retry with a rewritten reference

**Found by.** A model tester of the payer.

**How it showed.** A failed row was paid from a one-row file in which `00123` had become `123`. The rerun of the original paid it
again.

**Cause.** The test for retries compared whole actions, and the test for copies exempts batches of one row.

**Fix.** A row with an unpaid attempt is compared by recipient, asset and amount with every payment since its first attempt.

**Cost.** A failed January row needs `--allow-repeat` once February has paid the same amount.

**Test.** The model's scenario `Correct`.
