# `bench` could miss a second execution

- **Found by:** a model that audited the changes to the tests (findings/checks.md, C7 and C9; J79), by reading.
- **How it showed:** In a second with unconfirmed refusals, the check of P5 allowed one more payment for each, and compared no contents. A transfer that executed twice gets a new
  sequence number, so the recipient's sequence check passed too. That applied exactly to overloaded runs. Every bridge of `bench` also ran with `--min-gateways=1`, never with its default.
- **Cause:** The check compared counts per second, because result files must not grow with the rate.
- **Fix:** Each recipient keeps its receipt IDs for twice the longest validity, and an older payment is a violation by itself. So memory is bounded in a soak too. The bridge has its default
  majority, unless a fault without an end takes that away.
- **Wrong guess:** That 8 bytes of an ID identify it. The legs of a custodian's transaction share their prefix, and `national_mix_and_presigned_load_get_the_expected_answers` reported repeats at once. It is now a hash of the whole ID.
- **Cost:** 16 bytes and the tree's overhead per payment of the last ten minutes, by calculation. With two gateways, the bridge's latency now includes the downtime of either.
- **Test:** `second_execution_with_the_next_sequence_number_violates_p5`, `repeated_id_is_refused_within_and_after_the_retention`, `only_lasting_faults_of_half_the_gateways_leave_no_majority`.
