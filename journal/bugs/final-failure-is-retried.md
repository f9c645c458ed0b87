# A command pays an order whose failure another tool called final

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/failed_order_is_paid_under_both_keys and
transactions/failed_exchange_name_pays_again.

**How it shows.** The back end paid a `failed` order under a new key, and `transfer --batch` then paid the old one.

**Cause.** Finality was an option of the run, not a property of the failure.

**Fix.** The receipt decides: see [the decision](../order-outcomes.md).

**Cost.** `--deadline` implies `--no-retry`. In an asset without fees, another machine needs `--allow-repeat` to retry a small failed batch.

**Test.** `final_failure_is_retried_by_no_kind_of_order`, `failure_under_a_deadline_is_final_with_any_options`.
