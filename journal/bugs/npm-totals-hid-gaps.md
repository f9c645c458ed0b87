# An npm till did not show that its totals lacked payments

**Found by.** A model that tried each bug of the Rust terminal on the connectors: [this
one](totals-omitted-skipped-payments.md).

**How it showed.** With a gap, lists and totals were incomplete, and no method said so.

**Cause.** Only the stored state had the gaps.

**Fix.** `listGaps` returns them, as `tilbury payments` does. Refusing the totals was rejected: a new till on an old lane has
a permanent gap.

**Cost.** None.

**Test.** `till.test.js`: "a gateway that understates its missing range".
