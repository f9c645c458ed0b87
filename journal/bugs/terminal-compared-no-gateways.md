# A terminal released goods on a fork that its second gateway could have revealed

- **Found by:** a model tester who wrote none of the product; repro/open/limits, `terminal_releases_on_fork_without_cross_check`.
- **Symptom:** With default flags and one gateway on each fork, the terminal released goods for 900 USD and kept running.
- **Cause:** The cross-check was optional, because it waits up to 10 s for a silent gateway, and for ever without a majority.
- **Fix:** By default, a terminal and `hold request` ask the other gateways for the block, need no answer, and wait for at most 0.5 s. A
  gateway that has not finalized the block is compared at its lower height at once: waiting for it would let the longer fork run out the
  timeout. A gateway that exceeds the time is left out until the comparison after an audit finds it fast again. A cross-check with
  `--min-gateways 1` was rejected as the default, because a silent gateway would delay every sale by 5 s.
- **Cost:** Each sale takes one request to each other gateway, or four if that one is behind, and at most 0.5 s. `bench`'s simulated fleet
  does not compare, so its figures lack that time and load. A gateway that needs more than 0.5 s reveals a fork only after the sale.
- **Test:** `terminal_compares_its_gateways_by_default` and `default_comparison_waits_for_no_response_timeout`.
