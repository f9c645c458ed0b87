# npm and C reported a captured hold as placed

- **Found by:** a model tester who wrote none of the product: `libraries/npm_reports_captured_hold_as_placed`,
  `libraries/c_library_reports_captured_hold_as_placed`.
- **Symptom:** A restarted pump got `placed` from a partitioned gateway's old state proof.
- **Cause:** `verify_state_proof` accepted a block of any age.
- **Fix:** A placement needs the client's newest block, at most 5 s and 4 slots old. `waitForHold` also needs a block from the time of its call. The wallet's
  `settlePayment` had the same mistake, and now returns `ended`.
- **Rejected:** Requiring a block strictly above the client's would lose every race against the poll of the terms receipt, which advances the client ten times
  as often.
- **Cost:** C firmware whose clock is over about 6 s ahead sees no placement.
- **Tests:** `remit-on-cluster.js`: "a till verifies the hold ...".
