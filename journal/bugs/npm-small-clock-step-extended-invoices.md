# A small step of the clock extended the invoices of an npm till

**Found by.** A model that tried each bug of the Rust terminal on the connectors: [this
one](small-clock-step-extended-invoices.md).

**How it showed.** After a step of 4 s, each invoice lasted 4 s longer.

**Cause.** The estimate was at least the local clock until audits looked 8 s old.

**Fix.** A step is subtracted once a current audit shows that the chain did not make it. Until that audit it counts, because
JavaScript's monotonic clock cannot tell a step from a suspension.

**Cost.** None.

**Test.** `till.test.js`: "a small step of the clock extends no invoice".
