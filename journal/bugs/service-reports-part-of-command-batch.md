# The service reports a command's batch by its first part

**Found by.** A model tester who wrote none of the product, during the fixes: service_reports_mixed_batch_as_paid and service_reports_retryable_failure_as_final.

**How it shows.** `GET` answered `paid` although later rows had failed, or `failed` although `transfer` retries the order.

**Cause.** It read no key after a paid one, and took every failure as final.

**Fix.** Both get 409.

**Cost.** One more search for a `GET` of a paid order.

**Test.** `batch_with_different_results_has_no_single_status`.
