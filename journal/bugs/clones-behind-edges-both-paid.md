# Two clones behind edges paid every payment

- **Found by:** a model tester (`clones_behind_edges_pay_every_payment_twice`, `both_clones_stop_and_their_errors_skip_a_payment`).
- **Symptom:** A bridge and its copy, each behind its region's edge, both paid for good.
- **Cause:** With one URL, "all replies" was one reply, so the consumer always let the edge answer after its nearest gateway.
- **Fix:** The edge waits for all its gateways until the process's first payment. Every eighth later round is repeated in the background for all of
  them, which stops clones that have started in a partition.
- **A second case** (`clone_that_starts_in_an_outage_pays_twice`): the first payment waited for as many replies as the check had, so not for a gateway
  that was restarting then. It now waits for every gateway whose latest request did not time out.
- **Cost:** One more request in eight, 0.4 s for a first payment while a gateway refuses connections, and 1 s for a first payment behind an edge with a silent gateway.
- **Still open:** Two clones that each win at one gateway both stop, and their errors name a number that passes over that payment. A tie-break is
  unsafe: the loser may not have heard the winner's gateway, and may have paid. Accepting the lower number is unsafe too, because a supervisor repeats
  the flag. [A later fix](announced-payment-was-skipped.md) accepts it, and parks the payment.
  A clone also pays while every gateway with its original's position is unreachable, which includes the client's backoff after status 429. That made the
  second test fail intermittently, when its stopped gateway answered 429 instead of 502. Waiting for such a gateway would let a spare one block payments.
- **Tests:** `new_clone_behind_an_edge_waits_for_all_its_gateways`, `new_clone_waits_for_the_distant_gateway_of_its_original`.
