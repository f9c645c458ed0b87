# A recovered npm till lost, repeated or kept payments of a fork

- **Found by:** A model, by reading `forks.js` and comparing it with [the Rust fixes](holes-in-fork-recovery.md). It was reproduced with a scripted chain.
- **Cause:** Pruned payments had a second, weaker rule, and an ID was looked up only among later numbers.
- **Fix:** Pruning keeps the whole record for a trusting period, and one rule serves both tables.

| symptom | test in `till-fork.test.js`, which failed before |
|---|---|
| A payment for another invoice, with the key and the amount of a pruned one, was never listed. | "a pruned payment of a fork hides none ..." |
| `listAbandonedPayments` omitted pruned payments. | "a pruned payment that the continuing chain lacks ..." |
| The invoice of an abandoned payment stayed `paid`, and named another payment's number. It is now `unknown`. | "a stored payment that the continuing chain lacks ..." |
| A capture was released again under a higher number if its first number was in a gap. | "a stored capture whose number is in a gap ..." |

- **Cost:** Pruning frees a record only after the trusting period.
- **Elsewhere:** The C example has no records, and the contract parks every payment under a used number.
