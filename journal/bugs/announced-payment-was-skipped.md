# An announced payment had to be skipped, or was repeated

- **Found by:** model testers (`both_clones_stop_and_their_errors_skip_a_payment`, `snapshot_during_publication_repeats_a_payment`). Neither was in a release.
- **Symptom:** A copy announced a payment and stopped. Every other copy then needed a `--first-sequence` that skipped it. Conversely, a snapshot from
  between the announcement and the commit passed the check, and paid again.
- **Cause:** One position stood for both "will process" and "has processed".
- **Fix:** The low 16 bits of the nonce count the announced payments, so the wire format is unchanged. Another position follows their commit. If it
  is missing, the error also names the first announced payment. With that number they are parked as `possibly_processed`, so a supervisor that repeats
  the flag repeats no effect.
- **Limit:** A copy that stops just after its commit leaves the same position as one that stops just before it, so only the merchant can decide
  about a parked payment, and the tester's script, which expects a payout, still fails. A snapshot from the round trip before a commit is undetected if the consumer stops within 200 ms after that commit
  (`known_issue_rollback_to_the_round_trip_before_a_commit_repeats_the_payment`).
- **Rejected:** Confirming before the payment is reported, which adds a commit and a round trip to its latency.
- **Cost:** One more commit, and one request per gateway, after a payment that no other follows within 200 ms. No payment waits for the request.
- **Elsewhere:** The npm till had the second fault (`npm_backup_during_publication_releases_again`).
- **Tests:** `payment_that_a_stopped_copy_has_announced_is_parked_on_request`, `position_at_the_second_gateway_of_two_stopped_clones_refuses_no_restart`,
  `snapshot_between_an_announcement_and_its_commit_is_a_rollback`.
