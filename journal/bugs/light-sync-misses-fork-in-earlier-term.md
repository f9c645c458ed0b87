# `light sync --cross-check` misses a fork in an earlier term (open)

- **Found by:** a model tester of the light client, in 6 of 6 runs.
- **Symptom:** The state is from before a fork, the longer fork's gateway is listed first, and the other is 3 terms lower. The
  command exits with 1, but calls the second gateway's valid proof invalid. The state stays usable, holds no evidence, and has
  advanced past the sets that verify the fork.
- **Cause:** `sync_state` catches up first, which drops the earlier sets. `cross_check_gateways` then passes `None` as
  `earlier_client`: the [fix for shorter forks](cross-check-missed-shorter-fork.md) keeps an earlier state only in subscriptions.
- **Fix:** None yet. `sync_state` has the needed state just before `catch_up`, and could pass it.
- **Test:** `known_issue_light_sync_misses_a_fork_in_an_earlier_term`.
