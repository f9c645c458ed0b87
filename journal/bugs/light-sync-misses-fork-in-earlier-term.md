# `light sync --cross-check` missed a fork in an earlier term

- **Found by:** a model tester of the light client, in 6 of 6 runs.
- **Symptom:** The state is from before a fork, the longer fork's gateway is listed first, and the other is 3 terms lower. The
  command called the second gateway's valid proof invalid. The state stayed usable, and had dropped the sets that verify the fork.
- **Cause:** The command catches up first, and the [fix for shorter forks](cross-check-missed-shorter-fork.md) kept an earlier
  state only in subscriptions.
- **Fix:** Every `QueryClient` keeps its initial state for cross-checks. That alone fails on a second run, or after a restart of a
  bridge, because the stored state has advanced. So the client also builds a verifier from its own chain: another gateway proves
  the client's block at the lower height, and that header authenticates its term's set. If the fork has elected other sets, the
  client steps back by 1, 2, 4, ... epochs, as far as the trusting period.
- **Cost:** A gateway whose proofs are really invalid costs a few requests for each of up to 15 steps.
- **Test:** `light_sync_freezes_on_a_fork_in_an_earlier_term_and_names_the_offenders`.
