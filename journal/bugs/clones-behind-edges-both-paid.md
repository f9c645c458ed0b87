# Two clones behind edges paid every payment

- **Found by:** a model tester (`clones_behind_edges_pay_every_payment_twice`, `both_clones_stop_and_their_errors_skip_a_payment`).
- **Symptom:** A bridge and its copy, each behind its region's edge, both paid for good.
- **Cause:** With one URL, "all replies" was one reply, so the consumer always let the edge answer after its nearest gateway.
- **Fix:** The edge waits for all its gateways until the process's first payment. Every eighth later round is repeated in the background for all of
  them, which stops clones that have started in a partition.
- **Cost:** One more request in eight, and 1 s for a first payment behind an edge with a silent gateway.
- **Still open:** Two clones that each win at one gateway both stop, and their errors name a number that passes over that payment. A tie-break is
  unsafe: the loser may not have heard the winner's gateway, and may have paid. Accepting the lower number is unsafe too, because a supervisor repeats
  the flag. The payment is listed as `skipped`, and the error now says so (`known_issue_copy_announces_a_payment_and_stops`).
- **Test:** `new_clone_behind_an_edge_waits_for_all_its_gateways`.
