# Pruning hid an unresolved parked payment of the npm till

**Found by.** A model tester of the connectors.

**How it showed.** After `prunePayments`, `listPayments()` was empty although the state kept the payment.

**Cause.** The default period began after the last pruned payment.

**Fix.** Without `sinceMs`, it has every stored payment.

**Cost.** None.

**Test.** `till.test.js`: "an unresolved parked payment stays listed".
