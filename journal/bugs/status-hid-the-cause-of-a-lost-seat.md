# `staking status` hid why a seat was lost, and `set-election-limits` counted removed candidates

**Found by** a model tester who wrote none of the product: `rotation/staking_status_hides_cause_of_lost_seat` and
`removed_candidates_bypass_seat_count_check`.

**How it showed.** A removed candidate, and one without its retired key, were plain `ready`. A new minimum stake shrank four seats to two without a
confirmation.

**Cause.** The API reported neither condition.

**Fix.** It reports `is_removed` and `lacks_retired_key`. Both commands and `tilbury_candidate_ready` use them.

**Cost.** None. A gateway of 0.4.0 reports neither.

**Test.** `view_names_the_owner_whose_retired_key_has_not_signed` and `removed_candidate_is_shown_and_does_not_count_as_electable`.
