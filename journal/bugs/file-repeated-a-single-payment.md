# A file repeated a single payment

**Found by.** A model tester of the payer.

**How it showed.** An urgent invoice of a refused file was paid with a plain `transfer`. The file then paid it again.

**Cause.** The test for copies skipped unnamed batches, and their receipts were not foreign either. Copies, retries and refunds
each had their own list of other payments.

**Fix.** `OtherPayments` is the one list, with named and unnamed attempts and foreign receipts. `repeats.rs` applies all rules to
it in one pass.

**Cost.** A file without `--batch` that intends to repeat a single payment needs a name or `--allow-repeat`.

**Test.** The model's scenario `PaySingly` with the guard `SinglePayment`.
