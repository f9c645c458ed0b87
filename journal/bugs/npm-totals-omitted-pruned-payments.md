# An npm till summed a period that included pruned payments

**Found by.** A model tester of clients and connectors.

**How it showed.** After sales of 10.00 and 3.00, of which the first was pruned, `computeTotals({ untilMs })` returned 3.00.

**Cause.** Only an explicit `sinceMs` was compared with the time of the pruning.

**Fix.** A period with only an end starts at 0, and is refused. A call without a period still has every stored payment.

**Cost.** Such a call needs a `sinceMs` after a pruning.

**Test.** `till.test.js`: "parked payments are accepted or refunded, and pruning releases nothing again".
