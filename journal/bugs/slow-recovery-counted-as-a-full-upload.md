# Slow validators after a stall counted as a full upload

- **Found by:** the project's own benchmark of a 30 s stall, in which gateways refused 21,000 to 34,000 transfers, and those of 0.2.0
  5,000 to 27,000.
- **Cause:** Our [fix for narrow links](narrow-links-collapsed-under-overload.md) takes a delivery delay above 350 ms as a full upload
  for 30 s. Validators that work off a backlog reply that late too. In the simulator, with 15 seats and every message 200 ms late for
  8 s after such a stall, we undid each suspect alone:

  | variant | refused, 3 seeds |
  |---|--:|
  | unchanged | 25,052 to 25,461 |
  | the old time of repetitions | 24,227 to 24,870 |
  | the old end of a stall | 25,037 to 25,584 |
  | no full upload at all, or none from a delay in a recovery | 872 to 1,269 |

- **Fix:** A delay during a recovery does not count. The benchmark has not been repeated with it.
- **Cost:** A gateway whose upload fills only in a recovery broadcasts by itself until that ends, as in 0.2.0.
- **Test:** `validators_that_are_slow_after_a_stall_do_not_count_as_full_links`.
