# A frozen npm till accepted parked payments

**Found by.** A model that tried the Rust terminal's bugs on the npm till, and a model tester of the clients.

**How it showed.** With a frozen client, `acceptPayments` returned `paid`.

**Cause.** Only `followLane` looked at the client.

**Fix.** `openInvoice` and `acceptPayments` refuse while it is frozen. Payments that were parked by then stay refused
after the import of a checkpoint, because their fork can have been abandoned. The first version missed that.

**Cost.** None.

**Test.** `till.test.js`: "a frozen till opens nothing".
