# A validator that lacked the certificate of its round said `ready`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After [moves with exports of 0.2.0](exports-of-0-2-0-lack-their-certificates.md), the chain halted while every validator
  said `ready`.
- **Cause:** A node was caught up once its peers showed nothing higher. Its own signer file showed a later round, below which it signs
  in no round, and `/ready` ignored that.
- **Fix:** `/ready` then answers 503 with `not caught up; waiting for the certificate of the signer's round`, and the runbook has that
  row. Such a seat does not count in `tilbury_reachable_stake`. The node's gateway still serves its final blocks.
- **Cost:** None.
- **Test:** `seat_is_behind_its_watermark_until_it_has_the_certificate_of_that_round`.
