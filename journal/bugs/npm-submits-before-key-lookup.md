# The npm payer answered `conflict` and paid again

- **Found by:** a model tester who wrote none of the product: `leads/npm_reports_conflict_and_pays_again`.
- **Symptom:** An order that returned with a new deadline after its key had lapsed was paid twice. `settlePayment` returned `conflict`, and `settlePayments`
  `paid`.
- **Cause:** Both submitted first, and looked the key up afterwards.
- **Fix:** They search all gateways first, with the Rust client's rule for a check before a submission (`denials.js`). A lapsed key's receipt that appears only
  after the submission is a conflict only once an audit proves that the new transaction never executed.
- **Cost:** One round trip before a keyed submission. If no answering gateway has 15 days of receipts or the whole chain, every gateway must answer.
- **Tests:** `pay-on-cluster.js`: "an order whose key has lapsed is not sent under a new deadline".
