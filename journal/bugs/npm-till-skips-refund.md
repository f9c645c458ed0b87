# The npm till skipped a refund, and released goods for the refunded payment

**Found by.** A model tester of the connectors.

**How it showed.** One gateway had pruned the refund's receipt, and another had it. `acceptPayments` returned `paid`.

**Cause.** One unverified `pruned` advanced the stored position. Other errors of the search were swallowed. An acceptance
also waited for no audit, so it missed a refund of the last seconds.

**Fix.** Each audit stores its new outgoing receipts as an unexamined range, with the latest time of their blocks. Only
verified receipts or `skipOutgoingReceipts` shrink it. `acceptPayments` waits for an audit of a block after the call, and
refuses while a range can follow one of its payments. A state of 7d4f95d starts its search again.

**Cost.** An acceptance takes the time of finality, and needs a gateway and a running chain. After an upgrade, pruned
outgoing receipts can block the acceptance of payments that were parked before it.

**Test.** `till.test.js`: the "finds a refund" tests, "an unexamined receipt prevents an acceptance", and "a state of release
7d4f95d continues".
