# The first invoice of a new npm till never expired on a lane with a pruned payment

- **Found by:** a model tester of the clients.
- **Symptom:** The README's example opens an invoice right after `followLane` starts. It stayed `unknown`, and `waitForOutcome` never resolved.
- **Cause:** The invoice stored the position 1, so each old payment that no gateway retained could have paid it.
- **Fix:** An invoice with a generated reference excludes the payments that an account proof has counted. At the start, `openInvoice`
  waits for that proof.
- **Rejected:** Comparing the payments' times with the opening. A clock that is ahead would expire an invoice whose payment is in a gap, and
  a lane whose payments are all pruned has no time to compare.
- **Cost:** In the first 5 s of `followLane`, that call waits until a gateway has answered or all have failed. An invoice that is opened
  without any proof, or with the caller's own reference, still stays `unknown` beside such a gap, which can hold its payment.
- **Wrong guess:** The first fix covered every reference. A model tester reopened a paid one on a till without a state, and got `expired`.
- **Tests:** `till.test.js`: "the first invoice of a new till expires although earlier payments are pruned", and "a new till opens invoices at once".
