# A frozen npm till accepted parked payments

**Found by.** A model that tried the Rust terminal's bugs on the npm till.

**How it showed.** With a frozen client, `acceptPayments` returned `paid`.

**Cause.** Only `followLane` looked at the client.

**Fix.** `openInvoice` and `acceptPayments` refuse while it is frozen.

**Cost.** None.

**Test.** `till.test.js`: "a frozen till opens and accepts nothing".
