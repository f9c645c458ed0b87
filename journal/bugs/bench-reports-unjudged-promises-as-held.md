# `bench` said that promises held which it had not judged

- **Found by:** the model tester of repro/open/overload/, who wrote none of the product.
- **How it showed:** A run with a link limit on every node stalled for 21 s, and ended with "promises all held". So did runs that ended with millions of outcomes unknown.
- **Cause:** A link limit is a gray failure, and a node with one is not up, so no quorum existed and no time limit applied. The verdict was "no violation", printed as "all held".
- **Fix:** The report has a list `unjudged`. P4 is in it if the run lacked a quorum for longer than the same run without its gray failures would have; the message has the longest stall. P5 is in it if a
  final payment was not delivered, and `wrong_answer` if a look-up remained. Such a run prints INCONCLUSIVE and fails.
- **Rejected:** Applying the time limits to limited links. P4 assumes capacity, so a link of 0.05 Mbit/s would be a false violation.
- **Cost:** A schedule that leaves the chain or a recipient down now ends with exit code 1.
- **Test:** `stall_is_unjudged_only_if_every_quorum_has_a_gray_failure`, `missing_payment_and_unconfirmed_refusal_leave_a_promise_unjudged`.
