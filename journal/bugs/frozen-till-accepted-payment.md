# A frozen till accepted a payment

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** `invoice --accept` settled an invoice with a payment of an abandoned fork.
- **Cause:** `Checkout` never read the trusted state.
- **Fix:** Opening and accepting fail while it is frozen. After the import of a checkpoint, its earlier parked payments stay
  unacceptable, because they can be from the abandoned fork.
- **Cost:** None.
- **Test:** `frozen_till_opens_and_settles_no_invoice`.
