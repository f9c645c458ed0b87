# Requests for grants sustained a halt after a lack of CPU time

- **Found by:** A model tester, on real processes.
- **Symptom:** 45 idle seats used 3.1 of 5 cores. After 25 s on one core, they got the five back, and finalized nothing in the next 93 s. Each had 6 MB of queued messages.
- **Cause:** The queues outlasted the leases, so every seat was suspended, and asked for grants of all others every 750 ms. A grant costs three pairings, and needs four passes through
  those queues within 3 s. So none counted, and their cost kept the queues full. This was derived from the code, and confirmed by the fix.
- **Fix:** While a third of the stake keeps answering too late, and the grants are no quorum, a seat asks every 12 s. Less than a third cannot cause that, and neither can the burst after a pause.
- **Result:** With 37 seats on 3 cores of a busy machine, and 30 s on one core, the old code finalized nothing for 91 s. The new code was back to normal after 16, 16 and 10 s. In the tester's one run with 45 seats on 5 cores, it took 48 s, and used all cores for 25 s after the queues were empty. That load was not traced.
- **Cost:** A seat whose direct round trips to a third of the stake take seconds needs longer to find a fast relay. The recovery still exceeds P4's limits, as the README says of a lack of CPU time.
- **Test:** `seats_with_full_queues_ask_for_grants_every_12_s_and_resume_once_the_queues_are_empty`.
- **Rejected:** Stopping the requests after a late grant, which one relay could forge.
- **Elsewhere:** npm, C and the relayer have no such code.
