# One failed request released a payout that `--cross-check` held

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** A gateway had proven a lower block whose ancestry the other gateway withheld, so the payout waited. When one later request to the
  lower gateway failed, the bridge paid from the longer fork.
- **Cause:** `confirm_at_gateway` treated a failure in any iteration like that of a gateway that had never answered.
- **Fix:** Once a gateway has proven a lower block, it is asked again until it has failed for 10 s, the limit for a silent one.
- **Cost:** A held payout waits 10 s for a gateway that has died.
- **Test:** `failed_request_to_the_gateway_of_a_shorter_fork_releases_no_payout`.

## The wait has no other limit, on purpose

The same tester noted that a stuck gateway holds payouts for as long as no other has its header. That is so, and the manual states it. A gateway that lacks
the header answers as the gateway of a longer fork does that withholds it, and `payout_of_a_longer_fork_waits_while_its_gateway_withholds_the_comparison`
requires the wait. It ends by itself, because a gateway downloads all headers after a snapshot sync. The log names the stuck gateway meanwhile.
