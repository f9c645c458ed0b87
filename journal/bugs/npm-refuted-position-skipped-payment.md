# `watchPayments` skipped a payment after every gateway had refuted its position

- **Found by:** a model tester of the clients.
- **Symptom:** With `fromSequence` 2 on an empty lane and two honest gateways, a payment within 16 s was skipped without an exception.
- **Cause:** The verdict took one audit interval of 5 s per gateway, and a new payment meanwhile made the counter match.
- **Fix:** After a refutation, every poll is an audit, as in the C example. The verdict takes about one block per gateway.
- **Cost:** Two account proofs per second until the verdict.
- **Open:** A payment before that verdict, in about the first 5 s and 1 s per gateway, still hides the wrong position.
- **Tests:** `till.test.js`: "a refuted position is decided without an audit interval for each gateway", and
  `known_issue_payment_during_the_first_audits_hides_a_position_that_is_too_high`.
- **Wrong guess:** The first test passed without the fix, because the scripted chain had a new block at every request. It now has slots.
