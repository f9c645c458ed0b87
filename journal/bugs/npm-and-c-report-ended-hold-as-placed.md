# npm and C reported a captured hold as placed

- **Found by:** a model tester who wrote none of the product: `libraries/npm_reports_captured_hold_as_placed`,
  `libraries/c_library_reports_captured_hold_as_placed`.
- **Symptom:** A restarted pump got `placed` from a partitioned gateway's old state proof.
- **Cause:** `verify_state_proof` accepted a block of any age.
- **Fix:** A placement needs the client's newest block, at most 5 s and 4 slots old. `waitForHold` also needs a block from the time of its call. The wallet's
  `settlePayment` had the same mistake, and now returns `ended`.
- **Rejected:** Requiring a block strictly above the client's would lose every race against the poll of the terms receipt, which advances the client ten times
  as often.
- **Cost:** C firmware whose clock is over about 6 s ahead sees no placement. The C call has no start time, so after a restart within 8 s the firmware must
  compare the block's time itself.
- **Tests:** `remit-on-cluster.js`: "a till verifies the hold ...".
- **Still open in C:** `known_issue_restarted_c_terminal_accepts_an_earlier_hold_proof`. Not tried yet: `TilburyClient` can keep the `now_ms` of its
  first call as a lower bound of `min_time_ms`, which needs no new parameter. A clock that is ahead would delay its first placement.
